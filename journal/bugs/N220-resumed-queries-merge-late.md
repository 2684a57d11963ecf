# N220: Resumed queries stay unmerged for over 150 s

- State: not a bug
- Test: `DataflowMergeTest.mergesResumedQueriesAfterTheDeferralUnderLastingLatency`
- Found by: an independent test on a loaded machine

A merge pauses the primary dataflow, so `DataflowMerger` defers it for up to 180 s while that dataflow's latency is high. With commits that took 700 ms, three simulated queries
were unmerged after 150 s, with results as recent as the primary's. All had merged after 210 s, and equaled the reference. The original run was not repeated, so this explains it only probably.
