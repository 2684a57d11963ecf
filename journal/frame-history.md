# Deques, packed rings and sealed chunks for long frames

[frame-groups.md](frame-groups.md) has replaced this design.

## Problem

At 2c594c4d a frame kept every row, in 4 or 8 bytes per argument and 8 for its time, in one array per argument that grew by copying.
The five-minute high took 2M events/s down to 80,000 after 70 s. Six one-hour VWAPs paged after 75 s. With many keys, `OVER` was also the
largest cost of a mix. **The first two are fixed while the heap holds 3 to 5 KB per key and operator. The time per event of a mix fell by only
2% to 9%, and long `RANGE` sums became slower.**

## Design

| decision | alternative | why |
| --- | --- | --- |
| `MIN` and `MAX` of a `RANGE` frame, or of over 512 rows, read one monotonic deque per argument. | A deque per call | A shorter frame or a later start is a suffix of the same deque, so results stay lazy and calls have no state. |
| A delta has as many of a deque's last entries as the key has new rows. | A mark of the written entries | Pushing an entry again replaces it, so a superset is correct, and other writers of state need not reset a mark. |
| A reader that finds no deque builds one from the stored rows. | A format flag | It imports formats 1 to 3, and is harmless for a new call, whose start hides those rows. |
| Rings store 2, 4 or 8 bytes relative to one base per argument, in pages by capacity. | A base per key | The bounds of a tile are known, so no row needs a test. Real prices of many symbols need 4 bytes, where a base per key would give 2. |
| Older rows are sealed per key, in bit-packed chunks of 128, in a log of the state store. | One log of whole batches in time order | Laziness, `FIRST_VALUE`, slices and the extraction of single keys keep working. See [what remains](#what-remains). |
| Each frame keeps its first chunk decoded, per key. | Random access to packed bits | That has about five dependent cache misses per run, and a disk read per run once pages are evicted. |
| A snapshot has the locations of chunks, and the last sum and size of each frame. | Locations alone | The sums would be rebuilt by reading the whole log after every restore or plan change. |
| Integer sums are converted when their format changes. | Rebuilding them | The format changes at each doubling of the longest frame. |
| Chunks that outlive their neighbors move to the end of the log. | Nothing | One chunk of a silent key keeps a page of 64 KiB. |

## Result

`bullpen bench-graph --tasks 1` with only the `OVER` queries, on an idle 32-core AMD EPYC, seven workloads at once, three alternating runs. Both sides are
459ab40c; the old one has the package `runtime/over` of 2c594c4d. Times are ns per event of the whole graph, as median (worst). All checksums were equal.

| workload | rate, warm-up | old | new | state, MB | still growing |
| --- | --- | --- | --- | --- | --- |
| `standard.sql`, all queries, 10,000 symbols | 500,000, 40 s | 516 (600) | 488 (496) | 138 -> 121 | slightly |
| mix 42864 | 250,000, 60 s | 1,997 (2,019) | 1,960 (1,995) | 747 -> 472 | yes |
| mix 42867 with 62,500 keys | 250,000, 25 s | 4,940 (5,164) | 4,514 (4,609) | 1,694 -> 1,091 | yes |
| mix 42867 with 4,000 keys | 50,000, 200 s | 4,210 (4,223) | 4,078 (4,190) | 351 -> 177 | slightly |
| options with 190,000 contracts | 250,000, 16 s | 6,881 (6,972) | 6,550 (6,629) | 3,048 -> 1,858 | yes |
| one-minute high, 10,000 symbols | 500,000, 80 s | 170 (182) | 144 (146) | 744 -> 27 | no |
| six one-minute VWAPs, 10,000 symbols | 150,000, 80 s | 1,086 (1,104) | **1,383** (1,444) | 1,983 -> 724 | no |

The VWAPs have 54 million rows, so a row takes 13 bytes in place of 37. Their new time includes about 90 ns for page files that `bench-graph` then
counted repeatedly. A later change, which reads the leaving rows of short runs in one loop and finds ranges with vectors, took a similar case from 1.38 to 1.27
times the old time, in one run each on a shared machine. The longest checkpoint of the high fell from 257 to 18 ms. Those of the mixes are unchanged, up to 1.3 s.

In a cluster, at e98eaa66 on 8 cores of that machine, three runs:

| case | 2c594c4d | now |
| --- | --- | --- |
| six one-hour VWAPs, 40,000 symbols, 300,000 events/s, 10 GB of heap, 140 s | paging after 75 s, then 52,000 events/s | no paging; 2.7 GB; a sampled delay of at most 1.9 s, also while a worker is added |
| the same, a killed worker | no output for 30 s | a delay of up to 11.8 s, and healthy within 20 s |
| the same with 100 s frames, 200,000 events/s and 1.5 GB of heap | not run | **falls to about 50,000 events/s after 45 s** |

The last case fails because the rings and decoded chunks of 240,000 keys fill the account before the logs do, so whole keys are evicted as before. With 2,000 symbols and 600 MB of heap, in
one run on three shared cores, it held 200,000 events/s with 931 MB of state, of which 790 MB were on disk, at a delay of about 1 s. It recovered from a kill, and a sample of
130,619 rows equalled the reference.

On a shared machine, the five-minute high held 2M events/s for 120 s with four threads, 0.85 cores, 97 MB of state and a delay of at most 1.1 s. A longer
run exceeded the disk that the broker could use. In `bench-graph`, a quarter of that feed took 120 ns per event and 49 MB once the frame was full, after 400 s of event time.

## Each change

These are single runs on a shared 32-core Emerald Rapids. The figure is the profile's samples in `OVER` divided by those in the rest of the graph.

| change | mix 42864 | mix 42867 with 62,500 keys |
| --- | --- | --- |
| deques (33335e09) | 2.03 | 2.76 |
| packed and paged rings, addresses from one vector loop, lean loops over key records (c5a5a8f2) | 1.55 | 2.27 |
| the same, prefetching every second address before loads and stores (not kept) | 1.65 | 2.21 |

A prefetch per run, switched on and off by step within one process, changed the time per row by -6% to +14%, and was not kept. The parts of c5a5a8f2, the
field for a running `MIN` or `MAX`, and the smaller first ring of a `RANGE` frame were not timed separately.

## Why the mixes gained so little

Per event, mix 42867 with 62,500 keys has 15 visits of an operator's key, 21 runs appended to a ring and 29 runs summed, nearly all of one or two rows.
A microbenchmark over 2 GB gave these ns per cache line, on the shared machine:

| access | ns |
| --- | --- |
| loads at random within 8 MB, or ascending | 8 to 10 |
| loads of 32 lines within one key's 4 or 32 KB | 10 |
| stores, at random or ascending | 17 to 19 |

So about 36 written and 20 read lines cost 850 ns whatever the instructions, and neither the order of keys nor one contiguous block per key makes a line cheaper.
Only fewer lines help.

## Wrong guesses

- I expected half of the passes to give 1.7 times the speed. The profile's ratio fell by a fifth, and the time on the idle machine by less. That machine has
  another processor, and I have no profile from it.
- I suspected that disabled speculative store bypass slowed the scatter loops. In the cache they take 1.2 ns per row, so the cost is the written line.
- I planned to keep rings in native pages. The store has append-only logs only, and rings that are rewritten in place would dirty every page.

## What remains

1. **One history and one record per key for all filters was not built.** By the counts above it would replace about 80 written lines per run of a key by 20,
   and add about 50 that are read: 830 ns against 1,520 once frames are full, and about 380 before. Checkpoints would shrink about tenfold. It needs an `Over`
   operator whose calls have filters, so that the planner merges them, and kernels across calls. Today a plan change, a suspension and the accounting work by operator.
   A first step with a large gain is to share the times and values of `RANGE` frames among filters, with one bit per row and filter.
2. **Long frames keep 3 to 5 KB per key and operator on the heap,** for three columns. A log of whole batches in time order would keep only sums. It needs shards as the
   unit of movement, in place of `listKeys`.
3. **Rings, deques and records are still serialized on the task's thread.** Appending each block's rows to a log, and a rolling share of the full rings, would remove that pause.
4. `KeyRecords` and `KeySubset` still grow by copying, and each operator has 4 bytes for every key of the shared table.
5. Sums of doubles and other accumulators are rebuilt from the log after a restore. Logs of strings are copied into snapshots.
6. `LAG(x)` could keep its value in the record, which saves a written line per visit.
