# Expressions and windows on tiles, with the Vector API

## Problem

Expressions and windows took 43% of the operators' time in mix 42864, about 1,200 ns per event. A program that was written for that mix needs about 225 ns for its windows,
filters included, on a faster machine. It filters into masks, and reduces runs of equal keys under them. It assumes 32-bit prices without NULLs, and sums doubles
inexactly. The aim was to halve our time with the same layout, for any types.

**The aim is missed. The kernels save 27% of that time with AVX-512, and 16% with AVX2.** Together with the new exchange and plans, 1,185 ns became 810 in adjacent runs.

## Design

| part | before | now |
| --- | --- | --- |
| comparison with a constant | a binary search and a bit transposition, or a column of 0 and 1 | one vector comparison into the mask, also for 128 bits |
| predicate on a string | a value ID, a signature and a transposition per row | a set of codes for a dictionary of up to 64; otherwise one lookup per constant block of 64 rows |
| `CASE`, `COALESCE` | columns of conditions, and scalar blends | a mask and a vector blend per branch |
| comparison with estimates | two to three passes per operation, and a column of 0 and 1 | constants, rounding and overflow checks cost no pass; the last pass writes the mask |
| joined columns | a gather per column | narrow columns share one word per table row |
| window, runs of 32 rows or more | listed rows, in a generated loop | masked vector loops per accumulator |
| window, other rows | listed rows, in a generated loop | the same |

**One loop makes every sum exact.** A column is split once per tile into *limbs*, whose sums over a batch cannot overflow or round: one for most integers, two or three
for 128-bit decimals, and up to four for doubles. All queries share the limbs, and sum them as longs. Doubles whose exponents are more than about 100 apart
take the path by rows. A compensated vector sum of doubles was not built: it needs six operations per query and row, and still a test for its residue.

An accumulator returns the rows that it could not reduce. `FIRST_VALUE` returns one row per run, and `MIN` of wide decimals the ties of a saturated word. So strings and 128-bit
values need no kernels of their own. A key that has both a long and a short run in one batch would reach an ordered accumulator out of order, so such a batch goes by rows.

## The module

| option | outcome |
| --- | --- |
| `--add-modules` everywhere | The JVM prints a warning that no option disables. Tests and development scripts do this. |
| Only nodes get the module | `bullpen test` and other commands run operators too, so every kernel would need a scalar twin. |
| The launcher filters the standard error | The command would lose its terminal, and the order of its output. |
| `BullpenCommand` loads the module through `jdk.internal.module.Modules` | **Chosen.** It takes 40 ms, and the intrinsics work. It needs one `--add-exports`, and a new JDK may change that class. |

## Portable operations

An operation that is not intrinsic allocates, and is many times slower. The kernels avoid `VectorMask.fromLong`, `compress` and conversions between long and double,
which I expect NEON or AVX2 to lack. Profiles of mixes 1 and 2 with AVX2, and of the options workload with AVX-512, show no allocating vector code after the warm-up. The tests
pass with 128-bit vectors. **Nothing has run on ARM.**

These are ns per row of a column of 16,384 longs, the best of 12 runs:

| loop | AVX-512 | AVX2 |
| --- | --- | --- |
| masked sum, mask by `fromLong` | 0.13 | 0.33 |
| masked sum, mask by an AND with a table of row bits (chosen) | 0.13 | 0.30 |
| masked sum, lanes from a table by mask bits | 0.18 | 0.20 |
| masked sum of ints | 0.08 | 0.17 |
| masked maximum | 0.15 | 0.53 |
| comparison into a mask | 0.16 | 0.16 |

Until C2 has compiled them, the loops cost a process about 0.3 s of CPU time. The longest step of a cold `standard.sql` took 810 and 1,010 ms, against 540 and 820.

## Measurements

`bench-graph --tasks 1 --warm-up-seconds 2 --seconds 4`, without checkpoints, three processes at a time on a shared Emerald Rapids VM. A profile divides the thread's CPU time
by package. A core's speed varied by up to 40%, so the last column divides by the time of the other packages in the same process. *Old* is f33ddcf9 with the packages
`expression`, `window` and `stateless` of 27f97d28; it keeps the new `RowMask`. All checksums of a workload were equal.

| mix 42864, ns per event | expressions | windows | the rest | both / the rest |
| --- | --- | --- | --- | --- |
| 27f97d28, with the old exchange and frames | 636, 630 | 549, 575 | 1,533, 1,521 | |
| old | 644, 695, 557 | 524, 584, 503 | 1,317, 1,364, 1,167 | 0.89, 0.94, 0.91 |
| **f33ddcf9** | 389, 438, 404, 554 | 391, 449, 406, 506 | 1,126, 1,358, 1,231, 1,589 | **0.69, 0.65, 0.66, 0.67** |
| without masked runs, so all rows are listed | 387 | 678 | 1,186 | 0.90 |
| without thresholds, so a generated loop writes a column | 435 | 395 | 1,127 | 0.74 |
| without packed joined columns | 451 | 464 | 1,285 | 0.71 |
| without sets of codes | 435 | 429 | 1,258 | 0.69 |
| without compressed selections | 371 | 389 | 1,255 | 0.61 |
| AVX2, old | 653 | 539 | 1,328 | 0.90 |
| AVX2, f33ddcf9 | 511 | 500 | 1,345 | 0.75 |
| AVX2, without masked runs | 473 | 724 | 1,361 | 0.88 |

The gain of the sets of codes is within the noise of one run. Blends and estimates were not timed alone. In profiles, estimates fell from about 4% of the stages' time, plus
2% for packing their masks, to 2%.

| workload, one run each | expressions, old -> new | windows, old -> new | the rest |
| --- | --- | --- | --- |
| mix 1 | 845 -> 629 | 330 -> 191 | 1,310 -> 1,283 |
| mix 2 | 567 -> 411 | 328 -> 225 | 1,449 -> 1,429 |
| mix 3, 500,000 keys at 500,000 events/s | 921 -> 866 | 888 -> 834 | 2,303 -> 2,329 |
| mix 4 | 851 -> 533 | 624 -> 526 | 1,725 -> 1,530 |
| mix 5 | 619 -> 461 | 312 -> 174 | 1,133 -> 1,123 |
| mix 6 | 916 -> 684 | 498 -> 319 | 2,094 -> 2,036 |
| `standard.sql`, 6 s and 8 s, twice | 83 -> 75; 93 -> 81 | 102 -> 91; 113 -> 118 | 343 -> 350; 374 -> 420 |
| the same with AVX2, once | 100 -> 95 | 90 -> 101 | 367 -> 370 |

## What failed

- **The kernels alone gained nothing in windows.** At first, 29% of the rows by segment and all rows by market and region were in short runs, and the planner preferred fine
  shared panes without runs. The gain came with the plans that cluster those keys.
- **Compressing a selection under its mask** (8ccfae93, removed in 8655047e) was no faster than a gather. Frames list the rows anyway.
- **A threshold took precedence over estimates** for `price / mean < 0.99`, and so divided every row exactly: 18% of mix 1. Mix 42864, whose quotients are cheaper, had hidden that.
- **Fields in a vector loop.** C2 loaded and broadcast them in every iteration, at 1.25 ns per row instead of 0.95.
- **`COUNT(DISTINCT)` by one representative row per value** (fdbedcb3) cost as much as setting a flag per row does (f33ddcf9), and needed a narrow range.

## What stands in the way

These are ns per event of mix 42864, from one profile with 1,950 in all stages.

| work | ns | why |
| --- | --- | --- |
| rows of rare keys, and their new groups | 160 | 5.6 rows per event each miss the cache in a group of 56 bytes. Only longer steps, or fewer bytes, reduce that. |
| `COUNT(DISTINCT)` | 85 | a hash lookup per row and query |
| masked sums, extremes and limbs | 80 | one vector of eight longs takes 1 ns. Ints would halve it for the columns that fit, at the price of a second set of kernels. |
| strings and thresholds | 65 | the same |
| listing and gathering rows for frames | 45 | frames do not read masks |
| estimates | 45 | about 25 vector operations per pass. One error bound per chunk would save a third. |
| joins | 30 | |
| the rest, in over 100 methods | 240 | the ends of panes, products and their bounds, and the first access to each operator's objects |

With millions of keys, a tile has about 2,048 rows, and that first access costs about 2 µs per operator and tile. Masked runs then apply only to joined keys.

## For the move to pages

A group's words are adjacent in `GroupStore`, and `reduceRuns` reads and writes them once per run, through `getWord` and `setWord`. The generated row loops take the whole array,
and would take a page per group. The state outside that array is the upper words of sums, the high words of extremes, the bitmaps of distinct values, and the objects of
other aggregates.

## Functions

Divisions within a word, `ROUND`, `FLOOR`, `CEIL` and casts of doubles to decimals no longer use 128-bit or `BigDecimal` arithmetic (8b5a5dd1). Near a tie, the cast still does.
Percentiles buffer a pane's values, sort them, and build their tree in linear time (dc5fbdb7). With 10,000 values per `TUMBLE` window, `MEDIAN` fell from 1,187 to 213 ns
per row, and with 200 from 384 to 270, in one run each. Long `HOP` and `CUMULATE` windows insert into a large tree, and gained nothing.
