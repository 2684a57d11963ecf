# K32: Buffers and key caches lie outside the memory account, so a query can exhaust the heap

- State: partly fixed
- Test: `KeyCacheTest`, `SmallHeapTest.runs289QueriesOnAKeyOfHighCardinality` with `-Dstress=true`; the intermittent expected failures `keepsFourTimesTheHeapsInStateThroughAKill` and `failsOnlyTheQueryThatExhaustsTheHeap`
- Found by: the project's own record

The account now includes the key caches and arrays of sorters, and the reordered copies of received columns. A sorter could cache 64 MB of keys, whatever the heap; the caches of a task
are now cleared above a quarter of its share. The batch limit of L12 bounds the buffers of expressions. The cost is that state moves to disk a little earlier. It was not timed.

Reference rows (N115), compressed batches (N116), cursors (N117) and endless restarts (K32a) have their own files. What remains:

- Before these changes, a dump of mix 3 on 1 GiB had 669 MB live, with no owner above 41 MB, so no single change repairs it. That run restarted its dataflow once and was ended unfinished. It was not repeated.
- 289 queries on 60,000 keys give each worker of 160 MiB 8.7 million keys. Their indexes and page descriptions alone would need about 105 MB, so queries are suspended, and the
  collector runs almost constantly. Only an index on disk would change that, which was not tried.
- One worker of 160 MiB with those queries and 100,000 keys kept running, but its dataflow restarted 19 times in 7 minutes. By then 194 queries had failed, and the others had not caught up.
- After these changes, the survivor in `keepsFourTimesTheHeapsInStateThroughAKill` exhausted its heap once, and continued after one restart of the dataflow.
  In a later run on busy cores, both large queries failed with an exhausted heap after they had committed the whole day. What filled it was not examined.

Reserving the indexes was rejected: steps shrink only by what a full collection finds unreserved, and that survivor depends on it.

Each test of `KeyCacheTest` fails without its part of the change: one if the account omits the caches, the other if they are never cleared.

`failsOnlyTheQueryThatExhaustsTheHeap` failed once in CI, at f34c1463: one of its two workers had exited, probably for an `OutOfMemoryError` outside the query's task. `verify` still accepted the other queries' output, but the test took 637 s.
The nodes' logs were deleted, so neither is explained, and no fix was tried. The test keeps its assertions, and is an intermittent expected failure only for a worker's exit.

Since state and key tables are in native pages, the figures above overstate the heap. With work items on other threads, a status sample could see the freed reserve while the greedy operator was still
running. It stopped the task without naming a query, in every generation. A sample now checks the heap only between steps. Two work items of one shard can still race in that way.

The pools of free buffers now [empty when the heap is short](../state-at-scale.md#small-heaps). The 289 queries on 60,000 keys passed in one run, so that test is no longer an expected failure, and
its easier variant is gone. Shared keys had made the state of the test with a kill smaller than four heaps, so its keys now have 640 bytes in place of 400. It verified, but the survivor exhausted its heap three times.
A dump afterwards had 110 MB live in an old generation of 128 MB, of which 17 MB were two decompressed batches.
