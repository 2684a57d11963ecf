# Joins of streams on the state store, and aggregates without pairs

This continues [Forming fewer pairs](join-pairs.md). All figures are single runs on a shared machine, of the graphs of 8 shards on one thread, at 2 million events/s and without decoding.

## Rows in logs

A join's rows never change, so each input appends them to a log in native pages. A step adds one segment per input, with the rows of each key adjacent, and expiry discards whole segments.
A checkpoint uploads the new pages and a list of segments. Snapshots of formats 1 to 3 are imported by `legacy/JoinSnapshot`. A step yields after 524,288 pairs.

The state is 1.5 to 8 times smaller than before. **Checkpoints are 2 to 10 times larger**, because the old snapshots packed their columns and pages are written as they are.

## Equalities that rarely repeat

Interning keys such as (symbol, price) took 47% of the time of the mix. If an inner join has keys in `ON` and keeps rows for at most 2 s, the equalities of `WHERE` are now
matched by a hash within the key. Such queries then also share the exchange by symbol. The same equality in `ON` is part of the result key, and is still interned.

## Aggregates over ranges

For a window over an interval join, `RangeAggregation` splits each call into a left part and a right part. The join emits one row per left row, with the count, sum and extremes of the
right parts over its range. That is exact only for arguments that can neither fail nor round. The prefix sums are rebuilt in each step over the rows that the step covers,
so an interval of a minute still costs its length per step.

| ns per event | 0.3.0 | now |
| --- | --- | --- |
| the 300 queries of `workloads/quotes/generate.py`, seed 1 | 4,328 | 1,908 without and 1,623 with aggregates over ranges |
| an average markout, at 500,000 events/s | 864 | 215 |
| the same price, in `WHERE` | 555 | 150 |
| the same price, in `ON` | 533 | 560 |
| `ASOF` | 101 | 119 |
| `LEFT JOIN` by ID | 82 | 120 |

The mix has the same 1,800,827 rows in all three runs. Its busiest shard has 1.4 times the mean.

## What remains

1. Storing rows has 42% of the mix. About 22 joins each keep their own copy of the same quotes; joins with one input and key could share a log.
2. The smallest joins are 20 to 45% slower than before, and their checkpoints larger. Packing a segment's columns would address both.
3. One consumer without a usable condition makes a shared join form all pairs, and a hot key's pairs stay on one thread.

## Rules in release 0.4.0

A window over an interval join forms no pairs if the following holds. `EXPLAIN` then shows `per_left_row`.

- It is a `LEFT JOIN`, or its interval does not reach past the left row. `ON` has only the keys and the interval.
- The window groups by left columns, and computes only `COUNT`, `SUM`, `AVG`, `MIN` and `MAX`.
- Each argument is a value of one side, or a sum or difference of such values that cannot overflow or round. A `DOUBLE` is not summed.
- No condition reads both sides, and none reads the right side if the interval is longer than 5 s.
