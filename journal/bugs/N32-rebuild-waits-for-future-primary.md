# N32: A rebuild does not take effect while the primary dataflow awaits a later start

- State: fixed
- Test: `QueryStartTest.switchesToARebuildWhileThePrimaryAwaitsItsStart`, `switchesToARebuildWhileThePrimaryIsBehind`
- Found by: the independent test of the fixes to the query lifecycle

On a replayed feed whose first query starts a day ahead, a live query runs in a catch-up dataflow (F5). Its rebuild reads all records, but the old
definition keeps publishing. `QuerySwitcher` switches only after a merge into the primary, and `DataflowMerger` proposes none before
`primary.startNanos()`. `switchesToARebuildOnAReplayedFeed` omits the first query, and passes.

**Fix.** If the old version's dataflow cannot merge, `QuerySwitcher` plans the switch without a merge, as in K27. The second test showed the same with a primary
that is behind, so a rebuild merges into such a primary only if that has the version which it replaces.

**Cost.** The old version's dataflow pauses once, and reads the stream until it can merge.

**Script.** It passes after the fix.
