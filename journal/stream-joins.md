# Joins and unions of streams

## Problem

A plan was a tree with one scan, and every operator had one input. The aim was `UNION ALL` and `ASOF`, interval and window joins
of any subqueries, with thirty `ASOF` queries sharing one copy of their state, at well under 500 ns per quote. The alternatives below
were rejected by reasoning, not built.

## Time and order

Cuts, drops, replacements and the skipping of committed output all assume that a row is emitted in the step that contains its time.
So a result's time is when it becomes known, and a `LEFT JOIN` that waits 5 s moves its rows by 5 s.

| decision | alternative | why |
| --- | --- | --- |
| An inner pair has the later of its two times. | Holding the left row, as `LEFT JOIN` does; one loop instead of two. | Orders joined to their fills within an hour would appear an hour late. |
| A `LEFT JOIN` emits all results of a left row at once. | Matches at once and NULLs later, as Flink does. | That needs a flag per stored row, which a delta would have to record, and no expression is then the event time. |
| A window on the left time of held rows is a window with the delay added to its offset, and subtracted from its columns. | A lower watermark for the operators after the join. | Every operator would get steps of its own. The shift is a few lines in the binder, but does not work in a time zone. |
| Order is a list of hidden columns, by which a later exchange merges. | Bits for the branch in the sequence. | Nested unions and pairs of rows exceed any fixed width. The columns are dropped unless an operator needs the order. An `ASOF` join keeps the left sequence, so a frame after it needs no exchange. |
| Steps end only between event times. | A position that orders the streams. | `l.t >= r.t` needs all right rows of a time before any left row, also if both are one stream. |

## One operator

Each input is a set of append-only columns, with a linked list per key. Rows arrive grouped by key, so most lists are contiguous. When a
step ends, each key with work is merged in linear time. A result is two row indexes, and a column is gathered only if a query reads it.
`ASOF` is the interval join that first removes every right row that a later one supersedes. A window join is the interval [0, 0] after an unlimited Top-N,
so the join knows nothing of windows or zones.

Time alone decides which rows are obsolete and which results were emitted. A delta is therefore a snapshot of the newer rows, and records no removals.

Passing left batches through without a copy would need the right input first. Exchanges are shared with other queries, and in a self-join with the other input,
so no such order exists. In the graph, a union joins the two inputs into one, and the paging and checkpoint code still sees one input.

A held row has a result without further input, also while its key is on disk. The first version then loaded every page, in nearly every step of a
`LEFT JOIN`. Each page now records the time of its first pending result.

## Sharing

The default start is `'latest'`, so thirty queries have thirty start times, and none may see a quote from before its own. If the last quote is too old, all
others are too. So the shared `ASOF` join is always outer, with the longest tolerance, and each query checks the match's time and age afterwards.
For the same reason, a column that a new query adds can be NULL in the stored rows. An inner interval join filters both times. A `LEFT JOIN` that reaches
back cannot do that, because removing a pair may have to add a row of NULLs.

The join stores input columns, and expressions are inlined after it. `(bid + ask) / 2` in a subquery is thus computed per trade, not per quote.

## Hot keys

| option | rows of the hot key in the busiest task | further rounds |
| --- | --- | --- |
| Spread the left rows, and copy all right rows | every quote, in every task | 0 |
| Join at the owner, and spread the results | every quote and trade | 1 |
| Slice both inputs, and exchange boundaries as frames do | its share | 2, and a queue of all rows |
| **Slice both inputs; each sender copies its last right row of each slice to the other slices** | its share, plus one row per slice and sender's batch | 0 |

The copies also keep every task's stored row current, so only the first step of a plan needs state from the owner. Stale copies are never removed:
restoring merges them by time, and the newest wins. Filters of the right input must precede the exchange, so a split join has exchanges of its own.

## Measurements

A throwaway driver ran all tasks' graphs on one thread of an AMD EPYC VM, on decoded rows, so reading and decoding are excluded. It timed 100 steps of 100 ms after as many
untimed ones, with two checkpoints. Cells are the range of three runs, in CPU nanoseconds.

Thirty `ASOF` queries with different starts, filters and tolerances, over 2,000,000 quotes and 200,000 trades per second and 40,000 symbols, encoded 0.3 result rows per quote:

| tasks | hottest symbol | per quote, with both exchanges | busiest task over the mean |
| --- | --- | --- | --- |
| 4 | 8% | 124 to 150 | 1.2 |
| 4 | 50% | 119 to 144 | 1.9 |
| 4 | 50%, split | 130 to 179 | 1.0 |
| 16 | 8% | 141 to 176 | 1.6 |
| 16 | 50% | 139 to 158 | 4.8 |
| 16 | 50%, split | 157 to 180 | 1.2 |

The join held 15 to 20 MB, most of it one step's rows, and a checkpoint had 0.6 MB.

The worst case for an interval join is a key per row. A `LEFT JOIN` that held 200,000 such trades per second for 10 s took 1,860 to 2,190 ns per trade, because each step scanned all
2,000,000 waiting keys, which had been guessed at 1 ns each. Buckets of time brought it to 860 to 1,720 ns. It needs about 200 bytes per held row. With 300 MB for those 400 MB, it first did not finish in 45 s:
pages were in hash order, so about half of them were due in any step. With pages in the order of pending times, it takes 2,610 to 3,140 ns.

## What was wrong at first

- A join adopted the partitioning of either input. A topic of cancels with one partition would have put all trades in one task for good.
- Replacing a query with `'state' = 'empty'`, or with another delay, lost the rows that its join held. The new version now starts earlier by the delay, and another delay
  needs that option.
- The first scan of a plan had the ID `scan`. `EXPLAIN ANALYZE` orders the streams differently from a dataflow, and on a real cluster showed one stream's rows under the other.
- A join without keys can form 10^11 pairs in one step, which no limit on output rates interrupts. It now fails its queries at 2^28.

## Checks

Engine, reference and DuckDB agree on random joins and unions of two streams. With the broadcast of split keys, the copy to the owner, or the pending time of pages removed,
the five default seeds of `ReferenceEquivalenceTest` fail.
