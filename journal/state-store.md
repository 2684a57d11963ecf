# The state store

## Problem

At 2c594c4d, state was arrays that double, so paging began at 19% of the heap, and it evicted all keys of an operator at once.
Rows that wait for the watermark had a second mechanism, which sorted and wrote a whole 256 MiB buffer on the task's thread. Every
sixth checkpoint serialized all state again. [A later section](#the-state-store) describes the result, and
[checkpoint-files](checkpoint-files.md) how pages are stored.

All figures are from a shared 32-vCPU machine with a load average near 20, so small differences mean nothing.

## Where pages live

The plan said off the heap. The prototype read runs of words at random addresses of 2 GiB in 64 KiB pages, with huge pages for both
kinds of memory. Nanoseconds per run, best of four:

| memory | 1 word | 8 words | 256 words |
| --- | --- | --- | --- |
| one `long[]` | 52 | 113 | 859 |
| `long[]` pages | 43 | 92 | 789 |
| **`byte[]` pages, through a `VarHandle`** | 46 | 97 | 868 |
| a native `MemorySegment` per page | 53 | 117 | 1,021 |
| native addresses in one unbounded segment | 40 | 115 | 1,053 |

With 16 MiB, which stays in the cache, one word took 8.3 ns from the flat array and the raw address, and 11 to 12.4 ns from the other three. Pages of 4, 16 and 256 KiB were
within 20% of these for `byte[]`. So speed decides neither the kind of memory nor the page size. I had expected the array's bounds check to cost a second cache miss.

Pages were first `byte[]`, so that `-Xmx` bounded everything while most operators still had heap arrays. That cost 110 ms of young collection per GB of new pages, and pages
reached only 56% of the heap. They are now addresses in one `mmap` reservation (`Memory`, `FrameAllocator`), which operators read and write in place.

The parallel collector cannot share one limit with native memory: a heap grows to `-Xmx` with garbage alone. So `--worker-heap` is split once, at start-up. The heap's
floor is for plans and buffers, which do not shrink with the memory. A mix at 16 threads and 32 GiB had 4 GB of them in a heap of 5.2 GB, and spent 14% of its time in collections. So the heap
takes up to a third, and pages reach five sixths only from 9 GiB plus 3 GiB per thread on.

64 KiB is the page size because the index of 100 GB then has 1.6M entries, and one write is efficient. A log's first frame starts at the size of its contents,
because a mix has hundreds of short logs. A small account gets smaller pages, which also makes the simulation page all the time.

## Eviction and loading

One `PageCache` per worker chooses the pages, so a cold query gives way to a hot one in any shard. Transfers run on disk threads. The owner runs one itself if it needs the result first, so
the simulation has the same code and cannot deadlock. A batch requests all of its missing records at once.

A disk is probed before the memory is full. A failed one used to be found only by the first eviction, which left no time to suspend a query; that made
`MemoryLimitTest` depend on the order of events (K28a).

## Waiting rows

A reader keeps chunks on the heap up to the same limit as before, so a short lateness costs nothing new. Beyond it, the chunk that is
due last is packed into the log, column by column. Nothing is sorted. A chunk is cut into at most 32 time ranges, so one delayed row does not bring
4,096 others back early, and rows that still return early are packed again with finer ranges, as in a radix heap.

A first version ordered blocks by time alone. With millions of rows at one timestamp, every step would have read them all, so blocks are ordered by position.

`long-lateness lateness=10 rate=1000000 seconds=60`, four cores each, both at the same time:

| | median delay beyond the lateness | highest | worker cores | bytes beyond the buffer |
| --- | --- | --- | --- | --- |
| 2c594c4d | 17.2 s | 23.1 s, growing | 0.7 to 1.6 | 410 to 620 MB on disk |
| packed | 0.7 s | 2.4 s, while it started | 0.5 to 1.0 | 40 to 58 MB in memory |

Neither got all of its cores in that run.

With 60 s at 500,000 events/s, the delay stayed within 1.3 s of the lateness on 0.55 cores; at 2c594c4d output had stalled for 3.5 s every 15 s. After a kill it
peaked at 24 s and was normal 37 s later. Waiting rows are in no checkpoint, so the 60 s are still read again.
With a heap of 400 MB at 250,000 events/s, 300 MB of them were on disk, the delay was the same, and a sample after a kill equalled the reference.

## Mutable records

Rings, window groups and key tables change in place. `LayoutComparison` (added in 528d812e, removed by "Remove the prototype of record layouts") models one task of eight with 625,000 records
of 256 bytes, 62,500 events per step in the order of key IDs, and a checkpoint every 20 steps. Per event:

| layout | memory | Zipf 1.0: ns | uploaded bytes | disk reads | uniform: ns | uploaded bytes | disk reads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a flat array, no checkpoint | all | 8 | | | 21 | | |
| fixed addresses, copy-on-write of 4 KiB pages | all | 38 | 115 | | 63 | 128 | |
| the same with 64 KiB | all | 38 | 116 | | 61 | 128 | |
| hybrid log | 2.5 times the state | 45 | 56 | | 127 | 112 | |
| hybrid log | 1.25 times | 106 | 56 | 0.03 | 275 | 112 | 0.10 |
| copy-on-write of 4 KiB pages | a quarter | 652 | 115 | 0.22 | 1,608 | 128 | 0.50 |
| hybrid log | a quarter | 247 | 69 | 0.18 | 809 | 234 | 0.77 |

In the hybrid log, a record changes in place above the last checkpoint, and otherwise moves to the end.

- Copy-on-write uploads **all** state at every checkpoint, even with Zipf keys and 4 KiB pages. The first step after the cut also copies nearly every page,
  so the pause returns as a slow step, and the memory doubles. It suits only state whose records are all hot.
- The hybrid log uploads what changed, and gathers the hot keys by itself. It is 2 to 2.6 times as fast when it pages. It needs up to twice the
  space, and an address per key on the heap.
- At four times the memory, the reads dominate: 0.18 per event, each a synchronous system call here. They must be issued per tile, before the operator runs.
  The aim of half the rate in memory allows about 2,000 ns per event of a mix, so about eight such tables. One record per key for all operators is what makes that enough.

`RecordTable` is that hybrid log. In the same model, on one core, with the file in the kernel's page cache; a real disk has not been measured:

| memory, in units of the state | Zipf: ns per event | uniform |
| --- | --- | --- |
| a flat array | 6 | |
| all | 41 to 70, and 69 uploaded bytes | 88, and 122 bytes |
| 1.25 | 86 | |
| 0.25 | 311 | 823 |

With 5,000 keys that are all hot, a record costs 13 ns against 4 ns in an array. With Zipf keys the table takes 1.67 times its live bytes.

## On processes

One run each of the stress cases, on four cores. The delay includes 0.2 s of lateness and the heartbeat.

| case | at 2c594c4d | now |
| --- | --- | --- |
| `large-state`, 5M keys, 6 GB | paged from 1.5 GB, 120,000 events/s, delay 30 s; 74 s after a kill | 1.8 GB without paging, all 200,000 events/s, at most 1.3 s; 47 s after a kill |
| `long-hop` | no output once the first pane expires | at most 1.04 s, with 360 MB of state |
| `many-groups`, 1M keys | at most 1.1 to 5.1 s | at most 1.0 to 2.4 s |
| `large-state zipf=0.9`, 425 MB of pages | | 200,000 events/s on 0.8 cores until it pages, and on 1.3 cores with 2.5 to 2.9 times that memory in state; at most 1.4 s |
| `paging-correctness heap=480m`, with a kill | equals the reference | equals the reference |

The paging run first took 2 cores. Frequent keys fragment the log of chunks quickly, and each time `KeySweeper` read the records of all keys. It now pauses in proportion to the keys.
Neither a slower regular sweep nor a higher threshold of fragmentation had shown a gain. Most of the remaining cost is one `pread` per record. With `zipf=0.6` and before
that change, three times the memory gave about 150,000 events/s on two saturated cores. Four times the memory was not measured on processes.

The delay after a kill is the checkpoint interval of 30 s, the restart of the only worker, and the replay on cold code.

The later work on the pause, paging and recovery is in [state-at-scale](state-at-scale.md).

## Next

1. Records in place, with a copy of only the changed ones for a checkpoint, would spare the garbage and the cleaner. They would not gather the frequent keys.
2. Move the buffers of exchanges and results to pages, so that the heap can be small (K32).
3. A rescale maps the keys once per operator; once per key table would do. `StringInterner.cachedCodes` has the size of the worker's dictionary in every shard.

## Rules in release 0.4.0

### The state store

Operators read and change their state in place, in pages of up to 64 KiB. A page has the same bytes in memory and on disk, and every one is counted. A [checkpoint](../docs/memory.md#checkpoint-storage) compresses them.

| structure | holds | a checkpoint uploads |
| --- | --- | --- |
| record table | a record of any size per key. The first change after a checkpoint moves it to a new page, so frequent keys gather in few pages | the changed records |
| log | what never changes: closed panes, older rows of frames, and rows that wait for the watermark | the new entries, and a few KiB before them; never waiting rows |
| array | small records that are all in use | the changed pages |
| key table | each distinct key once, for all operators of a shard with the same keys | the new keys |

A large table needs 8 to 10 bytes of memory per key that cannot move to disk. Its moved records leave up to half as much garbage as it has live bytes, and one more copy of the
records that changed between two checkpoints.

A key table also has its keys on the heap, as long as they take less than 32 MiB and a quarter of a thread's share of the account, or less while that is nearly full.
Beyond that, the heap keeps the recent keys, and an index of 11 to 21 bytes per key finds the others in their pages. Keys that no operator needs are removed whenever a table has doubled, and has grown by 32 KiB to 2 MiB, in proportion to the state.

### Frames

All of this is in the state store. Frames with the same keys and arguments and a similar length share one *history*, whatever their filters.

| state | size | structure |
| --- | --- | --- |
| the last rows of a key in a history, up to 64 | 32 bytes, 8 per filter, and the rows | record table |
| its earlier rows, in chunks of 64 | one bit per row and filter, and 1 to 16 bytes per row and argument, by the range of all its values. A `RANGE` frame adds the time | log |
| instead of both, for a frequent key of `ROWS` frames of up to 512 rows: a ring per filter | the rows of the filter's longest frame, and about 24 bytes. A key has rings while it gets a row per 32 bytes of them in 10 s, because a checkpoint has them whole | record table |
| the position and the sum of each frame | 16 to 48 bytes per key. No checkpoint has those of short frames, which are computed again after a recovery | record table |
| `MIN` and `MAX` | an entry for each row that no later one beats. For n rows that is about ln n in random order, √n in a random walk, and n in a monotonic series | record table |
| an unbounded frame | one aggregate per key | record table |

Other aggregates of a bounded frame, such as `MEDIAN` and `COUNT(DISTINCT)`, also keep a cache on the heap.

### Windows

| state | size | where |
| --- | --- | --- |
| the groups since the last checkpoint | 8 bytes per aggregate and 20 per key, up to 48 MiB per window and shard. Four or more windows with over 8,192 groups in a shard share the rows of their rare keys instead, up to 64 MiB | heap |
| earlier groups, and closed panes | per aggregate, the bytes by which 1,024 neighboring groups differ. A key is stored again for each checkpoint in which it had rows, until a merge: about 2 to 5 times in all | state store |
| a `HOP` window of n slides, for n above 6 | about 2√n further groups per key | state store |
| the current totals of a `CUMULATE` window with a step of up to 10 s, and the distinct values or percentiles of a long `HOP` window | a cache. Without it, each window is merged from the state store, in time proportional to its size | heap |
| partial aggregates on their way to another shard, or to several windows | up to 4 MiB per operator and shard, plus one step | heap |
| sessions | 16 bytes per key, and a record per session that is open at a checkpoint | state store |
| top rows and filled windows | a record per key | state store |

The end of a window merges a few thousand keys at a time, reads their pages once, and lets other work run after about a millisecond.

### State on disk

From 31/32 of their memory on, the pages that have been unused for the longest leave it, whichever query or shard they belong to. Background threads write them.

| access | cost |
| --- | --- |
| a key in memory | none, however much is on disk |
| the evicted keys of a batch | one read per record, or per page with many of them. The reads of a batch run in parallel |
| the oldest part of a frame or window, and waiting rows | sequential reads, ahead of their use |

A thread waits for a write only while the memory is full.
