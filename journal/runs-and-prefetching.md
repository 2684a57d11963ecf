# Long runs, prefetching and the checkpoint pause

## Problem

The main job cost a warm worker 1,184 ns per event, about half of it in the operators. A checkpoint paused a task for up to
290 ms, and 16 tasks cost far more per event than four. The aim was to save 130 ns, and to shorten both the checkpoint and
the step in which windows close. **The operators save 53 to 106 ns, or 11% to 20%. A checkpoint takes about 40% less time.
The closing step is not reliably shorter.**

## Method

Two to four builds took turns step by step in one JVM, on one core of an 8-core AMD EPYC VM that other work shared. They
ran the classes of `bullpen bench-graph`. Figures are thread CPU time in ns per event, divided among the parts by
async-profiler samples. The checksum of all results was equal within every comparison. The machine's speed varied by a
factor of two between runs, and unchanged code by about 6% within one, so compare only within a row. Each row is one run.

Unless stated, a task has 500,000 events/s and 10,000 symbols. The split case has 8 tasks with 125,000 events/s and 2,500
symbols each, which is a task's share of the main job among 16.

## Result

From the parent of d011048 to 655e61e. The first column of figures omits the encoding of results, which changed separately.
Step times are medians of all tasks together, and include encoding.

| case, step | operators | checkpoint | step with a checkpoint, ms | closing step, ms |
| --- | --- | --- | --- | --- |
| 1 task, 100 ms | 490 -> 437 | 35 -> 21 | 124 -> 75 | 55 -> 50 |
| the same, second run | 551 -> 453 | 35 -> 23 | 123 -> 83 | **57 -> 65** |
| 1 task, 250 ms | 559 -> 458 | 35 -> 22 | 159 -> 111 | 119 -> 108 |
| 2 tasks, 200 ms | 539 -> 433 | 37 -> 22 | 390 -> 231 | 202 -> 159 |
| split keys, 100 ms | 967 -> 782 | 35 -> 23 | 416 -> 322 | 259 -> 229 |
| 16 tasks of 200 keys and 500 events/s, 100 ms | 18,480 -> 18,499 | 1,037 -> 617 | 84 -> 71 | 62 -> 61 |
| sensors, 250,000 events/s, 250 ms | 2,272 -> 2,010 | 100 -> 101 | 313 -> 298 | 166 -> 155 |
| payments, likewise | 2,535 -> 2,228 | 170 -> 164 | **448 -> 490** | 136 -> 141 |

Checkpoints of the main job are only 3% smaller, and those of the tasks with 200 keys grew from 1.8 to 1.9 MB.

## Each change by itself

| change | commit | measured | before -> after |
| --- | --- | --- | --- |
| Only a node's first checkpoint ranks the nodes by size | d011048 | checkpoints, 200 keys per task (with the next row) | 828 -> 530 |
| Rings are prefetched for a checkpoint | d011048 | loading them | 8.5 -> 4.0 |
| A checkpoint reads rings as segments, not as an address pair per value | 6dcf807 | checkpoints | 33 -> 22 and 26 |
| | | checkpoints of payments, whose segments are short | **168 -> 237** |
| Frequent keys are sorted first, and a pane reduces each long run to one partial | 6dcf807 | panes | 94 -> 92; 119 -> 105 |
| `OVER` sums and appends long runs by segment | 6dcf807 | `OVER` | 126 -> 124; 169 -> 162 |
| `OVER` lists every cache line of a run for its prefetch loop | 6dcf807 | `OVER` | 162 -> 143 |
| A vectorized search finds rare TRUE rows | 6dcf807 | selection | 12.0 -> 3.5 |
| Predicates of a string column select by run, or without branches | 6dcf807 | filters, apart from the previous row | 65 -> 53 |
| A sparse filter gathers through the selection of the filter before it | 6dcf807 | gathers | **44 -> 48** |
| Key groups are cached by dictionary code | 6dcf807 | hashing | 9.6 -> 4.7 |
| A received column is decoded when it is reordered, to 32 bits if it fits | 6dcf807 | exchange | 101 -> 81 |
| `OVER` keeps the translations of both of its input dictionaries | 6dcf807 | `OVER`, 16 tasks with split keys (with the `OVER` rows above) | 295 -> 208 |
| Differences are packed four at a time | 25ebfb9 | ns per value, in a microbenchmark | write 2.1 -> 1.6, read 2.6 -> 1.4 |
| A group's presence bit and value are read in one pass | 25ebfb9 | those loops | 11.8 -> 9.7 |
| Tables by dictionary code are read in order before a batch uses them | 25ebfb9 | first stage, 2 tasks, 40,000 symbols | 49 -> 42 |
| 128-bit frame sums use prefix sums | 25ebfb9 | `OVER`, payments | 1,142 -> 907 |
| A sorted batch has about 2,048 keys at most | 25ebfb9 | `OVER`, payments; sensors | 804 -> 687; 824 -> 765 |
| | | median step of the main job with 250,000 keys, ms | 50.5 -> 49.9 |
| Joins share one array of matches per dictionary | 655e61e | filters and joins; the same with 300 different filters | 50 -> 47; 731 -> 651 |
| A ranking radix-sorts by its first sort key | 655e61e | last stage of sensors | 115 -> 76 |
| A selection copies runs of TRUE rows | 655e61e | selection, 300 different filters | 198 -> 188 |

Two kept changes have no gain beyond the noise: gathering through a selection, and copying runs of TRUE rows. The two
changes for long runs gained far less than the 20 ns each that I had calculated from instruction counts. Most of the time
follows the number of rare keys, whose state misses the cache.

## Why split keys cost more

In a profile of 16 tasks, `OVER` spent 82 ns per event on string lookups. Batches and slice boundaries have different
dictionaries, and the key table kept the translation of only the last one. So every step interned every key again. That is fixed.

This remains. The columns are from different runs, in which encoding took 124 and 139 ns.

| part | 2 tasks, 100,000 rows per task and step | split, 12,500 rows | cause |
| --- | --- | --- | --- |
| slice boundaries | | 83 | a second pass over split rows, copies of queued rows, encoding tails |
| panes and merges | 129 | 220 | `FIRST_VALUE` and `LAST_VALUE` need positions, so a bar has 12 words in place of 8 |
| exchange | 73 | 138 | the partials of all keys are exchanged, also those that stay in their task |
| `OVER` | 121 | 183 | more runs per event in the shorter step |
| filters and gathers | 86 | 127 | every pane gathers times and sequences |

A plan with ordered panes for the unsplit keys, and positions only for the split ones, should remove much of the second,
third and fifth rows. It was built later; see [rounds](rounds.md).

## What failed

These were temporary edits, and were not committed, except for the first.

| attempt | result |
| --- | --- |
| Bit-packing one difference at a time, with an escape code (d011048, replaced in 25ebfb9) | 5% smaller than varints, and 8.9 ns per event either way |
| Packing two at a time; collecting outliers in a bit mask | 2.2 and 3.0; 3.9 and 4.1 ns per value, against 2.3 |
| Batches of 4,096 or 8,192 rows | whole graph 659 and 638 against 632 |
| Ending a batch where the frequent keys end | split case 1,418 against 1,369, and later 1,013 against 1,019 |
| Three prefetch loops (first rows, last rows, every 16th row) in place of a list | `OVER` 153 against 143 |
| Insertion sort for rows with equal times | exchange of sensors 386 against 364 |
| A RANGE operator that processes each batch at once if no peers can follow | `OVER` 725 against 687 for payments, 751 against 765 for sensors |
| Finding a run's first row with a loop that reloads the best row so far | 24 ns in the split case; a vectorized test for event order replaced it |

I guessed that rings in key order would save TLB misses. In a microbenchmark, a cold cache line cost 15.8 ns in random order
and 15.0 in key order when a quarter of the keys were read, and 26.7 against 19.8 for 6% of them. I did not reorder the rings.

## What remains

- Differences between a key's prices need 4 to 12 bits in most sampled blocks, and look random. A much smaller checkpoint
  would have to store each row once instead of once per `OVER` operator.
- A step that closes windows takes 1.7 to 3 times as long as another, and 6 times with 200 keys per task. Encoding the results
  and merging the panes take similar shares, and no method dominates.
- The first checkpoint took 228 ms in a short run, where later ones took about 90. Its code is probably not compiled yet.
- C2 spent about 6.8 s of wall time on the operators and the exchange, over 554 compilations. No method exceeds 0.35 s.
- Sensors and payments gained 12% each, and stay above twice their rooflines. In sensors, exact variance and sliding extremes
  still have an object per key. In payments, 128-bit division is the largest cost of the expressions.

## Tests

`RandomQueryTest` has 400 rows per seed, which rarely form long runs. So 50 new seeds also ran with the thresholds for long
runs, sparse gathers and keys per batch set to 1 to 3. All equalled the reference.
