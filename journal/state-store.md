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

The limit decided. The parallel collector cannot share one limit with native memory: a heap grows to `-Xmx` with garbage alone. A native
pool needs a fixed split of `--worker-heap`, and that takes heap from every operator that has not moved yet. Pages on the heap draw on
the one account, and `-Xmx` keeps its meaning.

They cost collection time. With 5 GB of pages on three cores, a young collection took about 110 ms per GB of new pages, and full collections took 247 ms
during the growth, then 96 and 43 ms. Frames are recycled, so only growth pays. And the old generation is 80% of the heap, so pages
reach 56% of it, not the 80% that is the aim.

No caller sees an array: a log copies bytes in and out. So **frames can become native in `StateStore` and `LogPage` alone**. Do that, with a fixed split, once
windows and joins have moved. Copying also means that no page is ever pinned, so any call may evict, and a use after a free is impossible.

64 KiB is the page size because the index of 100 GB then has 1.6M entries, and one write is efficient. A log's first frame starts at the size of its contents,
because a mix has hundreds of short logs. A small account gets smaller pages, which also makes the simulation page all the time.

## Eviction and loading

Logs are read oldest first, for which least-recently-used is the worst order. The store evicts the newest page of the log with the most
resident pages. Transfers are `FutureTask`s on the worker's disk thread. The owner runs one itself if it needs the result first, so
the simulation has the same code and cannot deadlock.

A sliding log of 320-byte chunks, read in random order within each step of 2.6 MB; the file was in the page cache:

| state | memory | ns per chunk, appended and read | longest step |
| --- | --- | --- | --- |
| 2.5 GB | 4 GB | 163 | 2.4 ms |
| 2 GB | 0.5 GB, with prefetching | 127 | 2.4 ms |
| 2 GB | 0.5 GB, without | 717 | 10.4 ms |

Paging is faster than memory here because the disk thread has just put the page in the cache. A real disk has not been measured.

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

## Long frames on processes

One run each of one-hour VWAPs over 40,000 symbols. The delay includes 0.2 s of lateness and the heartbeat.

| run | state | paging began | highest delay | after a kill |
| --- | --- | --- | --- | --- |
| 6 queries, 300,000 events/s, 10 GB, Kafka; a worker is added | 3.2 GB | never; at 2c594c4d after 75 s, falling to 52,000 events/s | 1.4 s, also while the new tasks uploaded 2.2 GB in 4.5 s | 10.9 s |
| 4 queries, 300,000 events/s, 2 GB, Kafka | 1.7 GB | at 0.86 GB | 1.4 s, with 0.75 GB on disk | 16.4 s |
| the same on SeaweedFS | 1.7 GB | at 0.80 GB | 1.2 s | 15.6 s |
| 10 queries, 600,000 events/s, 15 GB, a directory in memory | 10.5 GB | at 8.2 GB | 1.5 s | 21.4 s |

The highest delay omits the first 10 s. A sample of the second and third run equals the reference. In the last three, the only worker is killed, so about 6 s are the restart of its process, and most
of the rest is the replay on cold code. At this size, fetching on demand gains nothing measurable over reading from a local broker.

The last run had one full collection, of 683 ms, during the restore, and young ones of up to 259 ms. That is the price of frames on the heap.
Each task still stopped for 200 to 450 ms per checkpoint, to serialize the rings of the keys.

**Millions of keys are not solved.** `large-state` has no long frames, so nothing of it is in pages: it still evicts keys from 25% of the heap, falls to 120,000 events/s,
and stops for 1.6 s for one operator's snapshot.

## Mutable records: measured, not built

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

## Next

1. Add `overwriteBytes` above the frozen address to `StateLog`, and a record table on it: addresses by key ID, cleaning of the oldest page, and a
   batched load of a tile's records. A restore rebuilds the addresses from a delta of them, or by scanning the log.
2. Move rings, window groups, join rows and `keyed` onto it. Closed panes and join rows are immutable, and fit a plain log today.
3. Delete `ColdKeys`, `ColdPage`, `ColdKeyIndex`, most of `GraphMemory`, the snapshot chains and `KeyList`. `PageStore` keeps only output; it already shares the `SpillFile`.
4. Make frames native. One store per shard then removes the copying of logs in a rescale.
