# State for OVER frames

## Problem

`standard.sql` gives about 16 OVER operators, 4.6 input rows and 11 averages per event, with a budget of 100 ns. Most
keys have one or two rows in a step, so their rings are not in the cache.

## Design

The alternatives in this section were rejected by reasoning, and were not built.

- **Prefix sums in the ring,** rather than values and a running sum per frame. COUNT, SUM and AVG then have no state per
  call, so they are computed only when read, and a restore rebuilds nothing. The sums wrap, so the same ring returns
  single values of any type. Once a frame's sum might exceed a word, the call changes to a 192-bit accumulator per key,
  filled from the ring.
- **Appending after the consumer has run,** so that a ring needs no room for a run of unknown length.
- **Loops over rows without branches,** rather than a loop per run, whose length would be mispredicted.
- **Calls that differ only in their start** share one result vector in each batch in which no key's frame reaches
  before the later start. In other batches a prefix-sum call is computed in full, and an accumulating call only for the
  affected keys. Behind a selective filter, rare keys can prevent the sharing for many minutes.
- **RANGE buffers the whole step,** which is simpler than holding back only the last group of peers.

## Measurements

`OverBenchmark` (test classes of `runtime`) models one of four tasks: 16 operators with frames of up to 200 rows, 4.6
rows and 11.2 results per event, 50,000 events per step and a delta every 30 steps. Figures are thread CPU ns per
event. The 8-core AMD EPYC was shared, with load averages of 5 to 12.

Loading ring entries was 36% of the samples in the first profile, mostly the entry at the start of a frame. A short loop
that loads those entries for all runs first lets their cache misses overlap. Alternating runs, minimum / median step:

| run | without the prefetch loop | with it |
| --- | --- | --- |
| 1 | 268 / 280 | 285 / 328 |
| 2 | 378 / 479 | 286 / 345 |
| 3 | 355 / 461 | 285 / 454 |
| 4 | 378 / 594 | 287 / 429 |
| 5 | 370 / 427 | 280 / 340 |
| 6 | 389 / 555 | 293 / 397 |

It won five of six and was kept. It lost to the fastest run, so it needs another measurement on an idle machine.

Two changes gained nothing above the noise and were not kept: transparent huge pages (278 / 329 and 275 / 381), and a
specialized loop that reads a key's rows for a delta (46 to 68 ns per event, against 39 to 80).

The following ran once each, without the prefetch loop:

| arguments: keys, frame multiplier, function, type | minimum / median | delta | state |
| --- | --- | --- | --- |
| `100 1 AVG DECIMAL` | 149 / 163 | 4 | 4 MB |
| `10000 25 AVG DECIMAL` | 327 / 533 | 132 | 481 MB |
| `250000 1 AVG DECIMAL` | 864 / 949 | 300 | 653 MB |
| `10000 1 AVG DOUBLE` | 1,361 / 1,913 | 59 | 244 MB |
| `10000 1 MAX DECIMAL` | 1,612 / 2,116 | 64 | 286 MB |

Rings have since become narrower, and ROWS frames are summed by run: see `operator-speed.md`.

## What remains

The main case (`10000 1 AVG DECIMAL`: 201 MB of state, 5.8 MB per delta) costs about three times its budget.

- With 100 keys few rings miss the cache, and it still takes 149 ns. Each result passes three loops (starts, sums,
  division). Rows whose frame lies inside a long run could take one loop with a constant count.
- Deltas revisit rings that have left the cache. Encoding the rows when they are appended would avoid that.
- Functions with an accumulator object per key cost about five times as much as prefix sums. Their state should move
  to primitive arrays.

The layout of rings and accumulators has since changed again: see `frame-and-codec-speed.md`.
Prefix sums and `OverBenchmark` were later removed: see [frames for any 300 queries](lazy-frames.md).
