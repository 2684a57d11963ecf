# Forming fewer pairs in interval joins

## Problem

An interval join formed every pair of a key in its interval, and `WHERE` filtered them afterwards, even by one side alone. That is quadratic in the rate.
A one-second self-join at 200,000 events/s delayed 300 other queries by 31 s, and then failed at the limit of pairs per step.

## Equalities in WHERE

| option | outcome |
| --- | --- |
| The binder adds them to the keys of the logical join. | Rejected. The join keys are the result key, so records would change their keys and partitions, and the SQL of a stored query would no longer bind to its plan. |
| The planner adds them to the keys of the state alone. | Chosen. A stored flag of the query, false in formats 1 to 3, keeps the old state's identity. |

The first version failed the comparison with the reference: a result key's rows now come from several keys of the join, and need a merge before the output.
A filter that can fail ends the search for equalities, because `NULL AND error` is an error that the missing pair would have reported.

## Other conditions

| option | outcome |
| --- | --- |
| Move one-sided terms before the join. | Rejected. Each query would store its own copy of the other input, and stored state would change its identity. |
| An index ordered by the compared value | Rejected. The range in time would then be the scan, and pairs must leave in event order. |
| Give the shared join its consumers' conditions, and keep a tree of summaries in event order per key. | Chosen. The filters stay, so the join may emit any superset. State and snapshots are unchanged, and stored queries gain too. |

A summary has a bit per condition whose one-sided terms a row meets, and the maxima of the operands of linear inequalities, as doubles that are rounded up.
Constant factors and terms are moved out of the operands, so 50 queries with different thresholds share one maximum per side.

## Result

At e98eaa66 on four cores of an idle AMD EPYC, which also ran the broker and the generator; three runs. The old figures are single runs on another, shared machine.

| case | 2c594c4d | now: median delay, highest delay |
| --- | --- | --- |
| 300 queries beside `s.price > b.price * 1.05` in a one-second self-join, 200,000 events/s | delay of 31 s; the query fails | 0.9 s; 2.4 to 3.4 s |
| `q.bid > t.price * 1.1` within 100 ms, 660,000 events/s, a key with 8% | 1.45 busy threads | 0.8 to 1.0 s; 1.1, 1.4 and 4.7 s; about 0.5 busy threads |
| `q.bid = t.price` in `WHERE`, within 1 s, the same feed | 130,000 events/s | 0.9 s; 1.4 s; about 0.9 busy threads |

I did not find the cause of the peaks above 2 s. The two mechanisms were not timed separately, but the first two cases use only the second, and the last mostly the first.

## What remains

The 300 queries of `workloads/quotes/generate.py` with seed 1 read about 600,000 events/s on six threads, in one profiled run whose verification did not finish.
`runtime/join` had 53% of the samples, and the search for pairs under 3%. At 60,000 events/s, all rows of its 44 interval joins equalled the reference.

Interning the keys (symbol, price) had 26%, and an aggregate over a join still formed its pairs. [A later entry](joins-in-logs.md) addresses both.
