# Frames for any 300 queries

## Problem

A mix has about 130 `OVER` queries in 78 to 116 operators. In the first profiles `OVER` had 51% of the graph's samples in
mix 6 and 42% in mix 1. The aim was 700 ns per event. **It was missed: see the result below.** The profiles showed:

- A watchlist's `STDDEV`, `MIN` or `MAX` ran for every key if it shared an operator with an alert. In mix 1, variance
  alone was 43% of `OVER`.
- Every operator gathered its key columns, found its runs and kept its own copy of every key.
- A retained `DOUBLE` with NULLs took 28 bytes in four arrays of prefix sums, and so four cache misses.
- One `RANGE` frame made its operator copy every column of the whole step, and copy every result again.

## Design

| decision | alternative | why |
| --- | --- | --- |
| A run is computed when one of its rows is read. State of a bounded frame is a cache of the history. | The planner derives a set of keys per call. | Laziness needs no plan change, and also serves predicates on joined columns. An unread key keeps its state until its row count passes a multiple of about its frame size, so rebuilding costs a constant per row. Unbounded frames still accumulate all keys. |
| Rings hold values, and a key holds one running sum per call. | Prefix sums (until e3b97a44). | A value takes 4 or 8 bytes, or 12 to 16 beyond 64 bits. NULL is a reserved word. The price is one more cache line per run and call in an operator with many calls. |
| The lowest bits of a sum count its values. | A lane for NULLs. | One addition maintains `SUM`, `COUNT` and `AVG`. Each doubling of the frame costs three bits of two digits. |
| A double is split into two digits by two additions, each time it enters or leaves a frame. | Storing digits. | Half the memory. The format can also follow growing values, because sums are rebuilt lazily. |
| One key table and one list of runs per origin. An operator derives its runs from its mask. | A table per operator. | Operators outlive plans, so each registers its table at every step, and all move to the largest. A table in which fewer than a quarter of the keys are used is replaced. |
| A `RANGE` frame is computed as if it ended at its own row, and each row takes the result of its last peer. Only the last peers of a batch are buffered. | Buffering the step. | No function knows about peers, and laziness and estimates pass through. |

**One history per key for all filters was not built.** By calculation, a row with a 64-bit mask, a price, a volume and a
time takes 32 bytes, and must stay until the rarest filter's longest frame has passed it. That is a half to a third of the
private rings for 500,000 keys. But each leaving value must be found by scanning about 2.5 such rows in place of reading 4
bytes, and checkpoints, eviction, suspension and slices all work by operator. It is the best remaining idea for the size of
checkpoints with many keys.

## What a mix needs

Counted per event for the `OVER` queries of mix 4, in one task with an eighth of the keys and steps of 25,000 rows:

| | in blocks of long runs: runs, rows | in blocks of short runs: runs, rows |
| --- | --- | --- |
| input of operators | 0.15, 16.5 | 4.3, 11.7 |
| appended to histories | 0.23, 25.9 | 6.3, 17.5 |
| results of `ROWS` frames | 0.27, 29.3 | 7.4, 21.2 |
| results of `RANGE` frames | 0.02, 3.2 | 1.1, 3.4 |
| results of watchlists in shared operators | 0.00, 0.4 | 0.01, 0.04 |

That is about 20 cache lines of rings and records at 12 ns each, 58 results at 2 ns, 43 appended rows at 1.5 ns and 15
visits of a run at 10 ns: **a roofline of about 570 ns.** Only the cost of a line is measured
([cache misses](frame-and-codec-speed.md)); the others are instruction counts. Two thirds of it follows the runs of rare
keys, so longer steps are the cheapest way to lower it.

## Result

`scripts/measure-operators` with `--tasks 2 --rate 500000 --warm-up-seconds 3 --seconds 2` on an idle 32-core machine, nine
workloads at once, three alternating runs. Figures are ns per event of the whole graph. All checksums were equal. The
candidate is the redesign alone, which landed as 90c1fff3.

| workload | e3b97a44: median (worst) | redesign | state, MB |
| --- | --- | --- | --- |
| mix 1 | 9,174 (9,666) | 5,866 (6,032) | 376 -> 225 |
| mix 2 | 7,001 (7,513) | 4,615 (4,746) | 1,202 -> 471 |
| mix 3 | 11,193 (12,581) | 8,143 (8,449) | 3,387 -> 2,219 |
| mix 4 | 10,790 (12,045) | 8,322 (8,332) | 1,778 -> 1,345 |
| mix 5 | 5,403 (6,164) | 4,029 (4,057) | 419 -> 146 |
| mix 6 | 8,144 (8,723) | 6,335 (6,425) | 1,101 -> 626 |
| sensors | 2,167 (2,228) | 1,996 (2,022) | 291 -> 196 |
| payments | 2,317 (2,592) | **2,496** (2,537) | 366 -> 282 |
| `standard.sql` | 1,310 (1,382) | **1,615** (1,621) | 241 -> 220 |

Checkpoints keep their format, and so their size.

The second comparison has only the `OVER` queries of each mix, with `--warm-up-seconds 4 --seconds 3 --no-split-keys` and eight
workloads at once. The later commit also has faster exchanges and codecs. Its state is larger because short lanes now double.

| workload | 90c1fff3: median (worst) | 7d4acd25 | state, MB |
| --- | --- | --- | --- |
| mix 1 | 2,974 (2,986) | 2,414 (2,457) | 185 -> 217 |
| mix 2 | 3,083 (3,204) | 2,406 (2,502) | 383 -> 460 |
| mix 3 | 4,932 (5,036) | 3,642 (3,995) | 1,230 -> 1,393 |
| mix 4 | 4,062 (4,168) | 3,035 (3,196) | 661 -> 767 |
| mix 5 | 2,234 (2,524) | 2,204 (**2,887**) | 109 -> 131 |
| mix 6 | 3,877 (4,038) | 2,937 (3,104) | 382 -> 439 |
| payments, all queries | 2,027 (2,221) | 1,652 (1,750) | 280 -> 310 |
| `standard.sql`, all queries | 1,136 (1,229) | 978 (**1,285**) | 231 -> 244 |

In profiles of mixes 1, 3, 4 and 5, `OVER` has 45% to 63% of these figures. That suggests **1,100 to 2,300 ns per event**. The
rest is exchanges, filters and the encoding of results.

One task with an eighth of the keys and events of mix 3 had 653 MB of state after 20 s, and its longest checkpoint took 547 ms
on the loaded machine described below. Rings of rare keys fill for many minutes. I calculate about 10 GB in all after ten, and
about 17 GB if prices take 8 bytes. No run was that long.

## Each later change

The parts of the redesign were not timed separately. The later changes were profiled on an 8-core machine with load averages
of 25 to 50. So the table gives the samples in `OVER` divided by those in the rest of the graph, one run each, for one task
with an eighth of the keys.

| change | commit | mix 4, `OVER` queries | `standard.sql` |
| --- | --- | --- | --- |
| 8f81eaf, whose other stages differ | | | 0.46 |
| A loop per run reads its ring, after one prefetch per run | 90c1fff3 | 1.68 | 0.62 |
| Ranges are expanded to an address per word, and read in one flat loop; bounds of values are measured once per origin; averages multiply by a reciprocal | two before 34eb28e4 | 1.44 | 0.53 |
| Descriptions of rings are unpacked to arrays once per block | before 34eb28e4 | 1.27 | 0.46 |

With 20 start times, `standard.sql` had 1.18 while each call tested each run for hidden rows, and 0.87 once each start counted
them in one pass (d8cbaf9e). 8f81eaf has 0.83. Finding short runs by row instead of by bit counts, in the same commit, took mix 3
from 1.84 to 1.70 together with a cheaper expansion of ranges.

Finding the starts of `RANGE` frames without a branch (7d4acd25) took that search from 12% to about 6% of `OVER` in mix 5, whose
times have nanoseconds. It has 8% in mix 1, where milliseconds had made the branch predictable, so it probably loses there.

Three changes were not measured: rounding the variance of decimals with a fused multiply-add in place of `BigDecimal`, copying
adjacent rings together, and one array in place of two queues for wide `MIN` and `MAX`, which had 11% of `OVER` in payments.

## Wrong guesses

- I expected loads to overlap in a loop of 45 instructions per run, and removed the lists of cache lines that earlier entries
  had found necessary. Ring accesses became 45% of `OVER` in `standard.sql`, which ran 23% slower.
- I priced instructions at four per cycle. The profiles fit about one. Bounds checks and unpacking then cost as much as the
  cache misses, and the first design took several times its 550 ns on paper.
- I expected long ranges of rings to be cheaper as array copies than as an address per word. Mix 5 had 1.01 before and 1.02
  after. The commit "Copy long ranges of rings as segments" has that code, and the next one removes it.
- A pooled buffer kept a reference to its last operator, and through it to the graph of an earlier plan. After 20 plan changes
  the live heap was 763 MB, and 511 MB without that reference.

## A second pass

New profiles of the `OVER` queries of mixes 1, 4, 5 and 6 were flat: no method had 5% of the graph. Operators with `RANGE` frames
and their filters had 8% to 20%, for about 7% of those queries. The cells are percentages of about 2,200 samples of the whole
graph, for one task with an eighth of the keys on the loaded machine, one figure per run. Unchanged code varied by up to a
third of its share, so **the last three kept rows are within the noise.** Checksums were equal. None of these changes was timed.

| change | mix | before | after |
| --- | --- | --- | --- |
| `=` and `IN` on one integer expression share a hash lookup. The figures omit the packing of masks, which it also saves. | 5 | 2.7 | 1.2, 1.3 |
| Thresholds within 1,024 of each other index a table instead of a binary search | 1; 5 | 1.3; 1.2 | 0.5, 0.5; 0.6, 0.7 |
| A decimal kernel computes its whole column above 80% of the rows instead of 25%. One dense batch of rare keys had made the next batch divide for all rows of the hot keys. | 1 | 5.1 | 1.3, 1.7 |
| The bound of a column of doubles is a maximum of ints | 5 | 1.5 | 0.3, 0.4 |
| `CASE` and `COALESCE` blend marks only if the result can have any | 6, all queries and keys | 1.0 | 0.5 |
| The starts of `RANGE` frames of long runs are searched in a copy, with four timestamps per comparison | 1; 5 | 4.1, 3.9; 3.6, 4.9 | 3.2; 3.7 |
| `MIN` and `MAX` scan their front in copied chunks | 1; 5 | 3.9, 4.6; 5.5, 5.5 | 3.5; 4.4 |
| Removed again: one pass per digit sums the `ROWS` frames of long runs (69cec9e1) | 1; 5; all of 6; `standard.sql` | 7.9; 12.8; 5.7; 9.6 | 7.0, 6.0; 10.8, 12.2; 6.5; 10.6 |
| Discarded before a commit: separate loops for the signs and the undecided rows of an estimated comparison | 1; 5 | 9.4, 10.0; 3.5, 4.3 | 10.2; 4.1 |

- I expected slices to be the largest cost. With 8 tasks at 1,000,000 events/s and 16 split keys, they had 8% of the graph in
  mix 5, and no method had more than a twentieth of that. I left them.
- I expected one pass to make sums a quarter cheaper. It gained in two workloads and lost in two, so the commit "Remove the separate
  sums of long runs" deletes it.
- I expected the new search to halve the cost of `RANGE` starts. It saves about a sixth.
- One relative error per chunk, in place of a radius per row, would by my estimate save a quarter of an estimated comparison.
  It was not built.

## What remains

In the mixes, no method has over 10% of `OVER`. These were not built:

- One generated loop per frame, or the Vector API. A sum passes five short loops. The measured machine has no AVX-512, and so
  no vector conversion between longs and doubles.
- One ring geometry for all arguments of an operator, which would save a third of the appended runs.
- Cheaper slices. With 8 tasks at 1,000,000 events/s, tails, combiners and boundaries were 30% of `OVER` in mix 5. A tail is
  encoded and decoded twice, per operator.
- A third digit. Doubles in frames of more than about 100,000 rows, and wide decimals in somewhat longer ones, use an
  accumulator object per key.
- Estimates of variance. Its exact numerator is a fifth of `OVER` in sensors.
