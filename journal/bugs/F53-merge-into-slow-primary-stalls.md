# F53: A live query merges into a primary that is far behind

- State: fixed
- Test: `DataflowMergeTest.keepsALiveQueryOutOfAPrimaryThatIsBehind`
- Found by: the independent test of saved state

The merged query's output stopped until the primary had reached the merge, and the drop of the slow query took effect only there.

`DataflowMerger` bounded the source's lag, but not its lead. It now proposes a merge only within a lead of 2 s, and completes it only when the primary
has committed to within 2 s of the actual cut. The second check is needed because reports are old: two dataflows that have committed nothing look level.

A dataflow that only rebuilds a replacement is exempt. It has no output to stall, and the definition that it replaces may never catch up.
The primary's other cuts then still wait for that merge.

Cost: the topic is read twice for as long as the primary is behind. F3's fix gives the live query its side outputs meanwhile.

The script passes after the fix.
