# The passes over a tile

## Problem

Everything outside `OVER` cost about twice as much as all of the specialized program. The aim was to halve it. **That is missed: it fell by about a tenth.**

## Where the time goes

async-profiler on `bench-graph` at 8bc207d1, with steps of 250 ms, on one core of a loaded AMD EPYC VM with 1 MB of L2 cache, in ns per event. Each sample counts for its innermost phase.
The options column has 94,000 contracts at 625,000 events/s on two shards, which is the load per shard of 32. The same build varied by 25% between runs, so comparisons below ran at the same time, or are scaled by the exchange's time.

| phase | mix 42864 | options | the specialized program, on another machine |
| --- | --- | --- | --- |
| `OVER` | 1,021 | 3,172 | 490 |
| gathers and estimates for its alerts | 171 | 181 | within `OVER` |
| windows, with their keys | 539 | 826 | 225 |
| filters, arguments and joins | 371 | 388 | within the lines above |
| visiting operators, and accounting | 111 | 214 | |
| exchanges and sorts | 325 | 137 | 95 |
| encoding results | 227 | 288 | within the lines above |
| JIT compiler; collections | 238; 61 | 466; 52 | |

A worker on mix 42864 adds reading at 4% of its CPU time, the Kafka client at 4% and lz4 at 2 to 3%.

## Each change

| change | gain by itself, in ns per event |
| --- | --- |
| Tiles of 16,384 rows, with any number of keys, in place of 8,192 rows and 2,048 keys | outside `OVER`: 10% in the mix and 16% in options; the main job 530 -> 502, and 533 with 4,096 rows |
| Strings of 8 to 64 bytes are encoded once per run, after a loop that prefetches them | results: about 20 in the mix, together with [the shard's dictionary](deferred-rows.md#strings) 50 in options |
| `COUNT(DISTINCT)` reads numbers that all queries share, and small values are their own numbers | about 60 -> 37 |
| A mask per code of a small dictionary, and lists looked up in the dictionary | about 53 -> 35 |
| Thresholds and sums on 32-bit copies | within the noise |
| The joined columns of 256 rows are gathered together | within the noise |
| The first two branches of a `CASE` are blended in one pass; kernels take pooled vectors; a decimal quotient skips its zero high word | not timed alone |
| Short strings packed without a branch, and shared prefixes prefetched (a3bd8d1f, removed in a934f624) | 154 -> 155 |

## Why it is not more

- **Narrower lanes did not help, because the loops wait for the cache and not for the vector unit.** A tile has about 40 columns of 128 KB. Unpacking one takes 0.75 ns per row, five times
  what such a loop takes in the L2 cache. Tiles small enough for that cache lose more, because the objects of 500 operators do not fit it either. The specialized program has 32-bit columns and one small object per query.
- No loop outside `OVER` has more than 2% of a worker's time. The sorts have 8 to 9% in a dozen passes, results 5%, masked runs 4% and masks 4%.
- I suspected that loads wait for the addresses of earlier stores on this VM. A scatter through three loads takes 0.57 ns in C, so they do not.

What remains is a change of the column format: vectors of 8 to 32 bits from the exchange to the kernels, and operators ordered by the columns that they read, so that each column is dropped after its last reader.

## End to end, against 2c594c4d

Three alternating runs of `bench --preload --pin-workers` on 32 idle vCPUs of an AMD EPYC, shortly after 3fa960ec, so with the rings of frames and compressed checkpoints. The main job (80M events, 4 threads) and
mix 42864 (72M events, 8 threads) ran side by side. The figures are thousands of events per CPU-second in the second half. A sample of one query equalled the reference in each run that has a figure.

| | 2c594c4d | new | ratio | target |
| --- | --- | --- | --- | --- |
| main job | 914, 810, 944 | 1,052, 1,017, 1,061 | 1.15, 1.26, **1.12** | 1.5 |
| mix 42864 | 290; two runs timed out in their verification | 415, 385, 437 | **1.33** to 1.51 | 2.5 |
| the mix's events per second, millions | 2.13 | 3.27, 3.05, 3.51 | | |
| the longest pause for a checkpoint in the main job; in the mix, ms | 280, 251, 338; 345 | 10, 222, 7; 10, 14, 31 | | 10 |

**Both ratios are where they were at e5b68385.** The compression of checkpoints is new in the worker: 4% of the main job and 9% of the mix in `bench-graph`. The runs last only half a minute, and the JIT compiler and the
collector took 21% of the main job's worker and 16% of the mix's over a whole run. The mix's third run had two generations, and the pause of 222 ms has no known cause.

The options workload at the load per shard of 32 (94,000 contracts, 15M events, 2 threads) cost 6.9 µs per event in one verified run, on two cores that it shared with the broker. Sixteen threads were not measured.
