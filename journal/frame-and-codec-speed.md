# CPU time of OVER, filters and record codecs

## Problem

For `standard.sql`, OVER took 235 ns per event, encoding 165, filters and joins 103, and Avro decoding 59 to 109. Their
calculated limits are 43, 23, 24 and 35. The aim was to halve each. **None was halved:** they fell by 40%, 26%, 28% and
11%.

## Method

Up to four builds run in one JVM, each in a class loader of its own, and take turns step by step on one core. They use the
classes of `bullpen bench-graph`, with one task, 500,000 events/s, 10,000 symbols and 200 steps of 100 ms, of which the
second half is measured. Thread CPU time is divided among the stages by async-profiler samples. The checksum of all
results was equal in every pair below.

The 8-core AMD EPYC VM had load averages of 15 to 25, and the builds evict each other from the cache. So absolute figures
are higher than on an idle machine, and one build varied by 50% between runs. Compare only within a pair, and treat 5% of
a stage as noise.

## What a cache miss costs

| random access to 512 MB | ns |
| --- | --- |
| load whose address depends on the previous load | 360-420 |
| load in a loop that does nothing else | 12-20 |
| store in such a loop | 7-11 |

Within 8 MB of cold memory, a line cost 12 ns in such a loop, and 57 ns in a loop that also subtracts and stores, and in
which only every fourth load misses. The roofline's 10 ns per line therefore holds only for dedicated prefetch loops.
The 23 OVER operators have 4.0 rows, 0.85 runs and 10.5 results per event, and their frames start in about 2.3 lines.

## Result

Three runs of 5e233d9 against the code of 7556d68, in ns per event. The later build includes changes to windows and key
tables, which may have helped these stages a little.

| stage | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| OVER | 280 -> 175 | 268 -> 166 | 349 -> 201 |
| encoding | 217 -> 158 | 188 -> 135 | 235 -> 183 |
| filters and joins | 147 -> 122 | 138 -> 103 | 164 -> 126 |
| gathers after the exchange, which the 28% includes | 38 -> 21 | 36 -> 17 | 48 -> 21 |
| Avro decoding, with about 35 for the benchmark's own loop | 154 -> 143 | 150 -> 132 | 200 -> 177 |

One run each. The `firehose.sql` and filter runs cover only the first 3 and 4 s, while rings still grow.

| case | OVER | encoding | filters and joins | decoding |
| --- | --- | --- | --- | --- |
| sensors, 250,000 events/s | 1,756 -> 953 | 19 -> 27 | 522 -> 236 | **147 -> 160** |
| payments, 250,000 events/s | 1,566 -> 1,189 | 41 -> 46 | 487 -> 459 | 393 -> 332 |
| `firehose.sql` (an unchanged stage also fell by a third) | 3,127 -> 2,000 | 6,074 -> 2,713 | 737 -> 504 | 179 -> 179 |
| `quantity <> n` added to query n | 944 -> 624 | 293 -> 225 | 1,666 -> 1,357 | 184 -> 174 |
| the moving averages with 250,000 symbols | 630 -> 407 | 170 -> 129 | 99 -> 95 | 307 -> 190 |
| steps of 2,000 rows | 612 -> 373 | 320 -> 256 | 310 -> 233 | 239 -> 164 |
| 20 start times | 968 -> 806 | 318 -> 195 | 170 -> 146 | **208 -> 224** |
| JSON results | 297 -> 180 | 403 -> 372 | 134 -> 114 | 160 -> 153 |

In sensors and payments, OVER was the largest stage, then windows. Decoding was under a tenth.

## Each change by itself

| change | commit | measured | before -> after |
| --- | --- | --- | --- |
| One record per key, one lookup per run, flat rings, pooled scratch arrays, vectorized addresses | c69a025 | OVER | 337 -> 251 |
| Prefetch loops for the records and for the first entry of each run | c69a025 | OVER | 251 -> 230 |
| Appending by one scatter loop in place of a loop per run | c69a025 | OVER | 253 -> 223 |
| The encoder's whole loop is generated, and short strings are packed once per run | 852ae83 | encoding | 250 -> 213 |
| Strings of large dictionaries are looked up 256 at a time | 9febd78 | decoding, 40,000 symbols | 215 -> 165 |
| Overflow bounds are reused; queries share encoders, routers and selection arrays | 29cd24a | filters, steps of 2,000 rows | 482 -> 386 |
| Marks merge eight at a time; DOUBLE to integer without `BigDecimal` | 29cd24a | filters, sensors | 694 -> 354 |
| `ExactSum` starts as two doubles, and multiplies whole digits | 29cd24a | OVER, sensors | 1,975 -> 1,644 |
| Queries share encoded prefixes in place of whole records | 8b1622e | encoding, `firehose.sql` | 4,711 -> 2,767 |
| | | encoding, the moving averages | 119 -> 112 |
| Growing rings are prefetched | 8b1622e | their copies, `firehose.sql` | 291 -> 176 |
| A received column is gathered once per step, not per batch | 5bbba81 | gathers | 38 -> 20 |
| Slice boundaries without section names, new dictionaries or new buffers | 254721c | OVER, 32 tasks with 1,000 rows per step | 2,410 -> 1,651 |
| Doubles are summed as two fixed-point digits in the rings | da3210c | OVER, averages of DOUBLE | 734 -> 412 |
| | | OVER, sensors | 1,948 -> 1,570 |
| MIN and MAX use two stacks in place of a monotonic deque | 7556d68 | OVER, MAX in place of AVG | 1,237 -> 969 |
| A start time's visible rows are found once per block | 05b95b0 | OVER, 20 start times | 271 -> 243 |

## Costs

- A flat ring array grows by copying, and has up to half as much spare room as contents. The state of the moving
  averages rose from 61 to 79 MB per task, and from 253 to 328 MB with 250,000 symbols.
- A summed DOUBLE takes 24 bytes per retained row in place of 8. One value outside the fixed-point format returns that
  argument to accumulators until the operator is rebuilt.
- Prefixes are shared only while queries emit over 1.5 rows per row of the batch. Below that, equal rows are encoded again.

## Eviction

An operator whose frames are all bounded RANGE frames copies its live keys into a new state when it has four times as
many keys as survived the last copy, and at least 16,384. This reuses the codec of slice boundaries, and frees the key
table and the dictionaries too. The next delta is then a snapshot. A ROWS frame or an unbounded one can always affect a
later result, so operators with one keep their keys.

## What failed

| attempt | result |
| --- | --- |
| No prefetch loop, in the hope that a branch-free loop over rows overlaps its misses | that loop took 80 ns |
| Prefetching every distinct line, or both ends of each run | 230 -> 226 and 215 -> 210; the time moved into the prefetch |
| Converting between long and double by adding 1.5 * 2^52, for AVX2 | 1.6 ns per value against 0.3 with AVX-512, and 1.4 against 1.6 with AVX2; it is evidently not vectorized |
| A maximum of marks by shifts in place of `Math.max` | 6 ns per byte either way |
| Batches of 4,096 or 65,536 rows | whole graph 1,494 and 1,253 against 1,310; later 985 against 959 for 65,536 |
| Pooling the shared records, and encoding them in chunks | 169 -> 170 |
| No sharing of records at all | 213 -> 222 |
| Prefetching shared prefixes | 131 -> 134 |
| `Long.expand` for varints | 136 -> 125, but not kept: AMD processors before Zen 3 run PDEP in microcode |
| A direct-mapped cache in front of small dictionaries | decoding 173 -> 169 |

I guessed that the encoder waits for its output buffers. Writing every record to one small buffer gained only 125 -> 111.
The compiled loop has about 285 instructions for a key and four columns, many of them range checks and spills.

## What remains

- Loading the starts of frames is still about 65 ns, a third of OVER. The rest is some twenty loops of 2 to 12 ns each.
- Division takes 4 ns, so comparing by cross-multiplication was not built. Neither was one grouping for all filters:
  finding runs and their keys takes about 12 ns.
- Calls with different start times are computed in full for as long as one key of a batch has a shortened frame. That
  cost about four times as much in the first 12 s. Recomputing only the affected runs would remove most of it.
- MIN, MAX, variance and sums beyond 64 bits still have an object per key. MAX costs about 90 ns per result, against 16
  for AVG.
- Compiling the operators and codecs takes 7.6 s of one loaded core, of which 0.9 s is the generated encoder loops. No other
  method exceeds 0.3 s, and nothing was changed for it.
- JSON decoding gained only the batched lookups, and was not compared with the earlier build.

## A bug that further seeds found

Of 150 new seeds of `RandomQueryTest`, 70076 failed. A window's AVG of tiny negative doubles underflowed to -0.0, where
the reference has 0.0. `DoubleSumAccumulator` now adds zero to the quotient, as OVER already did.
