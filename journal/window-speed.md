# CPU time of panes, window merges and key tables

## Problem

In [the graph's profile](operator-speed.md), panes took three times their limit and merges twice theirs. For the
[other schemas](other-schemas.md), window work took 1.3 µs per event. The aim was to halve each part. **For the main job
that is not met:** panes fell by 37%, merges by 42% and their checkpoints by 38%, as medians of three runs.

## Method

Two to four builds ran in one JVM and took turns on the same steps of 100 ms, on one core of an 8-core AMD EPYC VM with a
load average of 14 to 30. The parts come from async-profiler, in ns per event. Compare only within a pair, because the
machine's speed varied by 60%. The checksums of each pair's results were equal. Every case is a single task:

| case | queries | events/s | keys |
| --- | --- | --- | --- |
| main | `standard.sql` | 500,000 | 10,000 |
| windows | its 200 window queries, and two `OVER` queries to keep the ordered exchange | 500,000 | 10,000 |
| many keys | the same | 250,000 | 100,000 or 125,000 |
| small steps | `standard.sql` | 10,000 | 200 |
| sensors, payments | their own | 100,000 or 125,000 | all |

## Result

From 5e233d9 to c88cdb0. Panes include the expressions and gathers that they read first, some of which were also
improved in that range.

| case | panes | merges | window checkpoints | key lookups in all operators |
| --- | --- | --- | --- | --- |
| main, run 1 | 204 -> 123 | 38 -> 22 | 13 -> 9 | 21 -> 18 |
| main, run 2 | 313 -> 202 | 58 -> 34 | 23 -> 12 | 33 -> 26 |
| main, run 3 | 206 -> 131 | 41 -> 20 | 13 -> 8 | 21 -> 19 |
| `basic.sql` | 28 -> 16 | 1 -> 1 | 1 -> 1 | 2 -> 2 |
| many keys | 472 -> 263 | 369 -> 181 | 160 -> 57 | 203 -> 38 |
| small steps | 568 -> 337 | 236 -> 155 | 114 -> 54 | 90 -> 64 |
| sensors | 735 -> 305 | 451 -> 140 | 111 -> 37 | 338 -> 90 |
| payments | 670 -> 459 | 290 -> 145 | 345 -> 57 | 437 -> 178 |

## Each change by itself

| change | commit | case | before -> after |
| --- | --- | --- | --- |
| A bar has 8 words instead of 15: flags share a word, and ordered input needs no positions | c84e822 | main | panes 260 -> 193, merges 50 -> 38 |
| A DOUBLE sum is two doubles and a rare residue; upper words of integer sums are in an array | 4b63f7e | sensors | panes 596 -> 445, merges 408 -> 284 |
| A step within one pane reads no times (timed in the partitioning form below, with 4b63f7e) | 6c1b2a9 | main | panes 185 -> 174 |
| Frequent keys address their groups directly | 58bef65 | windows | panes 141 -> 140, merges 34 -> 31, encoding 58 -> 51 |
| The window operators of a stage share a key table | 362ca29 | windows | panes 140 -> 135, merges 31 -> 27 |
| Collisions are resolved by hash before stored keys are read, and NULLs stay in the batched loops | 91ba361 | sensors; payments | lookups 363 -> 302; 543 -> 410 |
| Snapshot vectors are written in one loop per part | 4420afa | sensors; payments | checkpoints 139 -> 128; 96 -> 93 |
| Keys of narrow numbers and strings index an array | f86b598 | sensors; payments | lookups 268 -> 124; 332 -> 166 |
| Selected strings are in one buffer, and wide sums take one pass (same runs as the previous row, without lookups) | 164f388 | sensors; payments | panes and merges 666 -> 553; 620 -> 520 |
| Changed groups are selected without branches | 33a6d2e | windows | checkpoints 18 -> 15 |
| A pane lists all its groups in key order | 314e757 | many keys | whole graph 1,143 -> 1,087 |
| The direct range needs half of its slots in use, not a quarter | 314e757 | many keys | state 369 -> 310 MB in the same time |
| A step skips idle operators and exchanges | c88cdb0 | small steps | whole graph 2,458 -> 2,345 |

Two thirds of the window checkpoint time of payments was not writing at all. `getRetainedBytes` visited an object per group.

## A bug on the way

Compacting a key table renumbered the keys of all panes. The HOP assembler then discarded its suffixes by their new IDs,
in arrays that still had the old ones. It takes more than 65,536 keys, most of them expired. The existing test had only
keys that never return, and passed. A test with returning keys threw `ArrayIndexOutOfBoundsException`; 64b9e48 fixes it.

## Wrong guesses and failures

The variants below were temporary edits, and were not committed.

- I expected 60 ns from direct addressing, because it removes the index, the allocations and the random order of groups.
  It gained 11. Any pass over the rows costs over 1 ns per row on this machine, whatever it does, and the 23 panes
  together see 7.6 rows per event.
- Accumulating each run of one group in a local array, which the JIT compiler could keep in registers: panes 174 -> 202.
  I did not check whether it did.
- Prefetching and updating 256 rows at a time, so that groups stay in the L1 cache: 185 -> 187.
- No prefetch pass: panes 207 -> 196, but merges 36 -> 43. It stays.
- Separate loops for a batch's leading direct keys: 204 -> 207.
- Partitioning a batch's rows by pane, and collecting the rows without a group in the same array, doubled the lookup loop
  from 14 to 30 ns. Two comparisons per row replaced it.
- A weak map of translations in every string interner showed in the profile of 32 tasks with split keys, where each
  message had a new dictionary. Only shared tables keep it.

Rejected by estimate, and not built:

| design | estimated gain |
| --- | --- |
| Panes read the unfiltered columns through the filter's selection | 5 ns, because `OVER` gathers most of those columns anyway |
| One pane by key and class of predicates, combined when it closes | none: 0.27 groups per event would each feed 7.6 panes, all in the closing step |
| Predicates as further keys of the panes by sector and venue | 20 ns, but the plan would depend on the number of keys |

## Pauses over 330 s of event time

The main case with the window code of c88cdb0. Times are the longest in each interval, in CPU time of one task.

| seconds | 10-50 | -90 | -130 | -170 | -210 | -250 | -290 | -330 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| step in the keyed stage, ms | 112 | 96 | 93 | 89 | 90 | 102 | 109 | 128 |
| checkpoint, ms | 124 | 111 | 116 | 118 | 107 | 121 | 115 | 129 |
| mean checkpoint, MB | 13.4 | 13.9 | 13.9 | 13.9 | 14.3 | 13.9 | 14.1 | 14.4 |
| state, MB | 149 | 156 | 161 | 162 | 168 | 168 | 168 | 168 |

The mean step takes 35 ms. In the three pairs above, the longest fell from 128, 212 and 124 ms to 90, 144 and 79 ms, with
all other changes included. The ratio to the mean stayed, because the step in which windows close must also encode their
results. `OVER` takes three quarters of a checkpoint.

## JIT compilation

A worker with two threads that created the 300 queries and read 4.5 million events spent 16.2 CPU-seconds in C2 and 3.6
in C1, against 9.9 in its tasks. In a compilation log of the graph benchmark, the slowest of the engine's methods were the
generated encoders and the planner's. Excluding `java.util.stream` from inlining did not help: that run had used the same
16.2 s when a timeout stopped it.

## Rooflines of the other schemas

These use the main job's model, 10 ns per cache line from memory and 0.6 ns per value, at 1,000,000 events/s in steps of
100 ms. From the generator's distributions, a step has 0.39 distinct devices per event, 0.60 accounts and 0.11 merchants.
The lines and values per key are **rough estimates** from the queries, and an exact operation counts as several values.

The measurements are single runs of the graphs of four tasks at 5eae9a2, over 10 s after 6 s of warm-up.

| ns per event | sensors | limit | counts | payments | limit | counts |
| --- | --- | --- | --- | --- | --- | --- |
| exchange and merge | 252 | 88 | 3 ordered exchanges, 22 columns at 4 ns | 348 | 120 | 4 ordered exchanges, 30 columns |
| filters and joins | 167 | 48 | 80 values | 316 | 96 | 160 values |
| `OVER` | 625 | 159 | 2.7 lines, 220 values | 669 | 153 | 8.1 lines, 120 values |
| panes | 229 | 84 | 1.2 lines, 120 values | 290 | 102 | 2.4 lines, 130 values |
| window merges | 45 | 12 | 1.2 lines | 36 | 3 | 0.3 lines |
| checkpoints | 37 | 9 | 0.6 lines, 5 values | 78 | 16 | 1.1 lines, 9 values |
| encoding results | 18 | 1 | 0.07 rows | 27 | 1 | 0.05 rows |
| **graph, by thread CPU time** | **1,448** | **401** | | **1,854** | **491** | |
| fetching, decoding and writing | | 103 | 10 columns at 10 ns | | 113 | 11 columns |
| **roofline** | | **504** | | | **604** | |

The target is twice the roofline, and **the graph alone exceeds it** for both. `OVER` has the largest gap. For sensors,
52 ns of the exchange go to comparing rows with equal times, because its timestamps have only milliseconds.
