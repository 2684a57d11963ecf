# The state store

## Problem

At 2c594c4d, state was arrays that double, so paging began at 19% of the heap, and it evicted all keys of an operator at once.
Rows that wait for the watermark had a second mechanism, which sorted and wrote a whole 256 MiB buffer on the task's thread. Every
sixth checkpoint serialized all state again. [The manual](../docs/memory.md#the-state-store) describes the result, and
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

One run each of `/work/shared/stress`, on four cores. The delay includes 0.2 s of lateness and the heartbeat.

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
