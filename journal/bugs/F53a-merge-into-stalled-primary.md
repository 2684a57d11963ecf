# F53a: A live query merges into a primary dataflow that has just stalled

- State: fixed
- Test: `DataflowMergeTest.keepsALiveQueryOutOfAPrimaryThatHasJustStalled`
- Found by: the project's own record

For about a second after its commits had stopped, a primary was within the allowed lead, and its latency was still low. A catch-up dataflow merged into it, and
its results stopped too. No row was wrong.

`DataflowMerger` now notes the time that the catch-up dataflow has committed, and proposes the merge only once the primary has committed it too. A stall that begins
after that is one of the merged dataflow. Waiting for the primary's commit inside the merge would have added a heartbeat to every merge's pause.

**Cost.** A merge can begin a commit and a heartbeat later. Results continue meanwhile.
