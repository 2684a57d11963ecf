# K28a: Without a disk, a burst of state restarts the dataflow before a query is suspended

- State: open
- Test: expected failure `MemoryLimitTest.suspendsQueriesWithoutARestartIfABurstFillsTheMemory`
- Found by: `MemoryLimitTest.suspendsTheLargestQueriesWhenOnlyTheirSumExceedsTheLimit`, with other timing

That test no longer depends on the order of events: a worker now probes its disk before its memory is full, so the suspension comes first. The larger burst remains. What follows predates native pages.

That test's scenario restarted once in 3 of 24 runs with different seeds and burst times, so a change of timing can fail it. Each time, `PageStore.addColdPage` had no disk, and the account was
overdrawn by 56% to 104% before the suspension had freed anything. The page was output twice, and evicted keys once. After the restart one query was suspended, as in the other runs.
With the larger burst of the expected failure, the small query recovers and the output equals the reference.

A larger overdraft would exhaust the heap instead. One fix was built and removed: while the worker had no disk and too much state, its tasks returned one step credit per 1.5 s.
Two suspensions were then recorded in time, but the dataflow still restarted, only later. A cut is a whole timestamp, and the burst's keys all have the same one, so the suspended
queries must hold all of them first, as in K33. The delay also took the small query's latency to 2 s in a test that had passed.

With other timing, the dataflow was still `failing` 40 s after the burst. The test therefore checked the generation first.

An independent reading found that this order skipped both checks of the output. They come first again, after another 160 s if the dataflow has restarted.
