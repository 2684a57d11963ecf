# F3: Dropping a slow query loses the side outputs of a faster one

- State: fixed
- Test: `SideOutputOwnershipTest.commitsWhatAMergedQueryHasSkippedBeforeASlowOwnerReadsIt`
- Found by: the independent test of saved state

A fast catch-up query merged, the slow one that owned the history was dropped, and 836 of 1,000 late records were never written.

`SideOutputOwnership` assumed that the dataflows of one group stall together, and recorded reliance only between groups. The same
assumption had four more effects, each shown by a test of that class that failed before the fix:

- The slow owner fails instead of being dropped.
- The fast query is dropped, and then the slow primary.
- A live query has no side outputs for as long as its primary is behind.
- A catch-up dataflow outlives its failed primary, and no dataflow owns any later offset.

Now every other dataflow of the group counts as a reader while it exists. When it merges into another dataflow than the owner, or is
removed, the same transaction records its start as the owner's shared points. A pass hands the future offsets to the most advanced dataflow, which
can be a catch-up dataflow. That hands them on to a primary that has caught up, and does not merge before.
Combining the shared points of readers with different partition counts also lost the older reader's offset 0 in an added partition; that was read, and corrected.

Two designs were rejected. Recording shared points at each creation would start a pass after the last drop of every table that ever had a
catch-up. Handing over to primaries alone would return the offsets to the slow one, and start another pass every 3 s.

`commitsEachRecordOnceAcrossCatchUpsMergesAndDrops` combines starts, merges, drops, purges, paused streams and worker failures with unions and
joins. It takes the offsets that a query has read from its results, not from the catalog. `-Dbullpen.ownership.seeds=N` runs more seeds.

Cost: when one query overtakes another of its group by 3 s, a pass reads the owner's remaining offsets once more.

The script passes after the fix.
