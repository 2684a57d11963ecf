# One memory account, and state on disk

[The first limits](worker-memory.md) measured state every few seconds and suspended queries above 40% of the heap. Workers still
died: at 945 MB of state under a limit of 1,235 MB, on one 900 kB record that 300 queries selected, and on the first step of a
one-day `HOP`. Arrays double, a snapshot is another copy, and a step's output was one allocation. [The manual](../docs/memory.md)
describes the result.

## Where evicted state lives

The frame and window operators were being rewritten for speed at the same time, so the design could rely only on their snapshots.

| option | verdict |
| --- | --- |
| Operators address their state through a buffer pool | Not built. Every access pays an indirection, in exactly the loops being tuned. |
| Hash partitions of an operator, swapped whole | Not built. With uniform keys, each step touches every partition, and so reads and writes all state. |
| RocksDB 10.2.1, one snapshot per key | Measured below. It also brings a 73 MB jar, native memory outside the account, threads that the simulation cannot schedule, and files that a checkpoint would have to iterate. |
| **Immutable pages of up to 64 keys, with a sorted index of hashes** | Chosen. |

Both stores got the same real operator: a million keys with a frame of ten `BIGINT` rows, evicted in ten runs. RocksDB had no
write-ahead log or compression, a Bloom filter, and batches of 1,000 reads. The numbers are process CPU time per key, in two runs
after a warm-up, on a machine with a load of five times its cores, so only the ratios mean much. The harness was not kept.

| | evict | load a random key | look up a new key | bytes on disk |
| --- | --- | --- | --- | --- |
| pages | 740, 380 ns | 13,600, 9,900 ns | 280, 320 ns | 35 |
| RocksDB | 4,060, 5,350 ns | 9,100, 13,300 ns | 2,900, 3,740 ns | 111 |

RocksDB's size includes a snapshot header per key, which a dedicated format would avoid. Its advantage is the index: about 1.3 bytes
of filter per key against our 8. For the smallest keys, that ends our capacity near two to three times the heap.

Three simplifications removed most of a storage engine:

- **An eviction takes all keys of one operator**, and a new instance continues. No recency is tracked per row, and no operator has
  to shrink an array. Frequent keys return with their next rows.
- **A page that would be half empty is loaded whole.** The next eviction packs its keys again, so there is no compaction.
- **Keys with equal 32-bit hashes are loaded together.** No key is ever compared, and a checkpoint describes a page by its removed hashes.

Restoring decodes every page and evicts again. Adopting pages would be faster, but after two rescalings a stale copy of a key that
another task owned in between would be indistinguishable from the current one.

## Reserving

An allowance of rows between two measurements was rejected on paper: 300 operators on one key all double in the same batch. So
each is measured after every batch. In profiles of `bench-graph`, the account and the output collector have 1.2% (mix 3) and 1.4%
(`standard.sql`) of about 1,200 samples in the graph. That is the cost on the resident path; it was not timed on an idle machine.

## Output

Suspending a stage in the middle of a batch needs a coroutine through every operator. Instead the stage runs on, and its buffers
become pages. The shuffle repeats while any task has more, which is its own flow control. Committing part of a step was rejected,
because the order of rows within a step differs between generations.

## What the heap dumps showed

The simulation passed at once, because its heap is only a number. Real workers with 160 MiB died in every seed, four times over.

| found | fix |
| --- | --- |
| Libraries and plans took 30 MB | 48 MiB are set aside, and each full collection corrects the limit |
| A set of distinct strings was copied four times on its way to a snapshot, and the buffers stayed | they are dropped, the peak counts them, and one group has a hard limit |
| Each exchange, sorter and string expression could cache 32 to 64 MB of strings | caches of long strings restart at 512 KB, and expressions share one budget |
| One decoding call took a whole decompressed batch of large records | it stops near 256 KB |
| Idle vectors downstream kept the key dictionary of an evicted operator, 12 MB each | the dictionary is emptied in place, after the exchanges are flushed |
| During a restore, the shared key table of frames was never replaced, and a closed reader kept 29 MB | both are released |

Two guesses were wrong. A restore without a disk kept failing in a test, and superseded snapshots and then large pages were blamed in
turn. Both changes stayed, because they save disk space, but the cause was that the restarted worker had one thread instead of two.

## Results

Each is one run of `SmallHeapTest`, with two workers of 160 MiB and one thread, on a heavily loaded machine.

| case | result |
| --- | --- |
| 1.7 million keys of 400 bytes in a frame and a daily window: over 1,342 MB of state | one worker killed and restarted; a tenth of the keys verified; 341 s in all |
| Eight records of 900 kB that 300 queries select | two queries verified; with twenty, the test's own 1.8 GB heap ran out |
| A one-day `HOP` by one second over 100 old records | a tenth of the keys verified |
| Random seed 0 | verified; two `COUNT(DISTINCT)` queries failed at their limit; at most 81 MiB live |

## An exhausted heap

Each stress seed found another object that the account missed, so the account alone cannot keep a worker alive. A worker now survives
`OutOfMemoryError`. A soft reference holds a reserve, which the collector frees before it fails any allocation, also on a network thread.
A large task then sees that it is gone, and stops. The parallel collector can instead run full collections forever, so 20 in a row
that leave the old generation full count as exhaustion too.

The survivor of the kill still exhausted its heap, because its steps and read-ahead kept their size while indexes filled the heap.
They now shrink with the account, and one worker of 160 MiB then finished with all the state and verified output, in one run of 344 s.
Stress seeds 0 to 11 passed without a worker's exit. In eleven of them, a task stopped at least once, which restarts the unrelated query too.
Unreserved allocations were suspected. But in a rerun of seeds 0 to 2, all 15 stops were the limit on the distinct values of one key, and no heap ran out.
Suspending at three quarters of that limit was written and dropped: with two or more threads, the limit on memory that cannot be evicted comes first anyway.

## When a worker must exit

A review of that design found that the reserve covers only the first exhaustion. After it, any allocation can fail, and much code hides the error.

| thread | effect of the error |
| --- | --- |
| heartbeats, catalog, a task's close actions | none hidden: the process exits |
| a callback of a future | it is lost, so a task or the catalog reader waits forever while heartbeats continue |
| a class initializer | the class stays unusable, and queries that need it are failed |
| Netty, sending | it is logged, and the next message follows a part of this one |
| Netty, receiving with TLS | the channel stays active while it closes, so later bytes were decoded after the gap |

| option | verdict |
| --- | --- |
| Exit at every `OutOfMemoryError` | Rejected. One string of 144 MB would end each worker in turn. |
| Catch it at every such site | Rejected. Many are in the JDK and the libraries, and a handler allocates too. |
| A second soft reference, whose clearing ends the process | Rejected. A failure between the two goes unnoticed. |
| **Infer from the collections which allocations can have failed** | Chosen. |

An allocation fails only after two full collections that leave no room for it, and the JVM queues their notifications outside the heap.
While they leave 256 KiB, only large arrays fail. The account allocates none, the array pool and the plan cache allocate before they change,
and a page store ends with its task. Otherwise the worker exits. That takes a moment, so both faults of the transport were fixed as well.
That rule alone ended both workers in `SmallHeapTest`: the 160 intermediate strings of one expression, which no account covers, filled the heap
to the last 256 KiB. A growing buffer therefore fails while 2 MiB are still free.
`HeapMonitorTest` hides the error in a future. The fault test's nodes had run with the default collector and `ExitOnOutOfMemoryError`, and now get the shipped options.

## The cost of paging

Mix 3 with 8 threads and 13 GiB began to page at 2.5 GB of state, and loading keys took 62% of the samples. Half of the live heap was
outside the account. The table has the share of loading and eviction in one thread with an account of 380 MB, one run each.

| change | share | kept |
| --- | ---: | --- |
| none | 74% | |
| Pages in the operator's key order instead of hash order, and one decoder for all pages | 68% | yes |
| Also weighting victims by their row rate | 65% | no |
| Also loading a whole page when an eighth of it is needed | 64% | no |
| Pages of 24 keys instead of 64, and less memory for partial aggregates | 54% | yes |

An event took 22.8 instead of 25.2 µs, so paging is still about three times as costly as resident state. Most of the gain comes from paging later.
`NewRatio=4` enlarges the old generation, and the main job ran at 409,000 and 407,000 events per CPU second with it, and 406,000 and 398,000 without.
Mix 3 then finished 10 million events at 194,000 per second, including the cold start, with 4.2 GB of state and 15% of the samples in loading.
That was one run on a shared machine. Its checkpoints took 6.4 s on average and at most 9.8 s, so the default interval now grows with their size.

## Still open

- Mix 3 on two threads with 1 GiB fails a query. A dump had 733 MB live with about 260 MB reserved. The rest was spread over expression
  buffers, the key tables of sorters and the reference table.
- With 3.25 GiB it finishes, but at 31,000 events/s, and its two checkpoints took 34 s on average. That was one run on a shared machine.
- A pass over the pages of a window delays the queries of its own dataflow.
- An exchange holds a whole step, so a very large window that feeds another fails its query.
- 1,024 groups are serialized together. If they share many distinct strings, that block can exceed the reserved peak.
- With a `RANGE` frame, all rows of one timestamp are one step.

The first rule ended workers that could have continued, in the test of one huge string. Growing buffers now fail while 2 MiB are still free (`HeapMargin`, which was not timed), and
that test then passed one run of two. The rule also subtracted all live bytes from the old generation, although a large array can stay in the young one. With each pool's own
free space, the test passed six runs of six. The stress seeds and the kill with four times the memory were not repeated then.

## Rules in release 0.4.0

### The account

The heap has an account of three quarters of the old generation, which is 60% of the heap, after 48 MiB for the process itself. A *share*
is the account divided by the worker's threads; a shard may exceed it while others use less.

| use | when the account is full |
| --- | --- |
| the keys of key tables | only the recent ones stay |
| the write buffers of windows and sessions | they are written to pages |
| the caches of `CUMULATE` and `HOP` windows | they shrink to a quarter, and grow back slowly |
| output that waits for a commit; a quarter of a share is always granted | it goes to disk |
| rows that wait for the watermark, up to half a share or 256 MiB | the rest is packed into pages |
| the buffers of exchanges, their key caches up to a quarter of a share, and cached string results | the others make room |

After each full garbage collection, the limit drops by what the live heap holds beyond the reservations, so that both together
stay within 90% of the old generation. Steps, read-ahead, dictionaries and the pools of free buffers shrink in proportion. A plan with hundreds of columns gets shorter batches, so that
their buffers take about a quarter of a share.

### A full or failed disk

Pages stay in memory, up to a quarter beyond their limit, and the largest queries are [suspended](../docs/memory.md#what-stops-a-query). If waiting rows or a burst of state exceed that too, the dataflow restarts,
and the worker is excluded for a growing time. Without another worker, its queries are `failing` until the disk works; nothing is lost.

### Large output

A stage hands its encoded rows to the page store while it runs. They travel to their writers in rounds of about two steps' size, and
a writer sends one Kafka transaction in parts of that size. It then raises its transaction timeout from 1 minute to 15, or to
what the brokers allow. All results of one event time are still one transaction per writer.

### An exhausted heap

The account is an estimate, so the heap can still run out.

| event | outcome |
| --- | --- |
| The heap is full | The worker frees a reserve of 5% of the old generation, at most 128 MiB, and stops a large task, whose dataflow restarts |
| An array of 256 KiB or more does not fit, or a buffer of 64 KiB or more would leave less than 2 MiB | Its task or connection stops. An operator's second failure fails its query |
| Two consecutive full collections leave less than 256 KiB | The worker exits with status 1, because an allocation may have failed on any thread |

`-XX:+ExitOnOutOfMemoryError` would make a worker exit in the second case too, so one query could stop every worker.
