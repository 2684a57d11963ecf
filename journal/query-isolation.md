# Isolating a query that delays the others

## Problem

All queries of a dataflow share its steps. One valid self-join took 300 other queries to 47 s, and no limit applied. Every existing way to remove a query needed a cut, and
its first step already took longer than the others may wait.

## Removing the query

| Option | Outcome |
| --- | --- |
| Suspend it at a cut | Rejected. Three announced steps precede any cut, and each can take minutes. |
| Restart the dataflow without it | Rejected. The others restore and replay. It remains the fallback. |
| Give each query its own steps and commits | Rejected by reasoning. Checkpoints, positions and exchanges would all be per query, which the 300 healthy ones would pay for. |
| Reuse [writer epochs](failure-isolation.md#failing-a-query-without-a-restart): the leader makes all writers omit the query, and then the shards skip it | Rejected by reasoning. A shard may skip nothing until every writer has heard, so the others would wait for two catalog transactions, new writers and a fence. |
| **The task stops the query at once, and its stage outputs tell the writers** | Chosen. Every writer receives every stage's round, so it learns of the stop before any incomplete result. The leader then needs one transaction and no fence. |

A stopped operator simply gets no more rows, which is valid input. So what it shares with other operators stays intact: a member of an `OVER` group gets an empty mask, and exchanges run on. A fragment applies stops only between tiles.
Only a stateful node that one stop owns entirely is abandoned in the middle of a step, and its state is discarded at the next plan.

The same path ends a query that exceeds the limit of one key or of a join's pairs. **Other exceptions still restart the dataflow.** Columns, `OVER` results and encoded prefixes are computed lazily
inside whichever operator reads them first, so an unknown exception can have interrupted shared work, and going on could give other queries wrong results.

## Finding the query

| Option | Outcome |
| --- | --- |
| The [operator timer](query-figures.md), in every step | Rejected. It sees a call only when that returns, and would cost about 2% by arithmetic. |
| The leader decides from heartbeats | Rejected. The figures are 3 s old. |
| **The protocol thread samples the running operators every 10 ms, while a step is older than 100 ms** | Chosen. An operator call costs one more field write and one test. A pause of the process adds no samples. |

Wrong at first:

- Summing the samples cost 4.5 to 5% of a worker during a backlog, where every step is late. It now looks at 16 candidates, twice a second.
- Five equal queries on a million keys end their windows one after another, so each seemed to be the only costly one, and four were isolated for no gain. A small dataflow now needs a longer overload.
- A resumed query joined any dataflow that had not passed its start, and so that of another isolated query.
- The steps of a catch-up dataflow grew sixteenfold after a quick one. A quadratic join then took over 10 s per step, a `DROP` waited for three of them, and the query reached the limit of pairs. They now double, and shrink by the clock.
- The simulation lost a row when a query was stopped in an empty step at its last checkpoint: the next graph saved its discarded state over the copy from the checkpoint.

## Long work items

The isolated query's items would occupy all threads of the pool, whatever their weight.

| Option | Outcome |
| --- | --- |
| Yield in every operator | Joins and windows do, but one key's percentile is a single call. |
| Threads with a lower priority | Not built. Linux only, and it starves a backfill on a busy machine. |
| **An extra thread behind an item of another queue that has run for 22 ms** | Chosen. The operating system divides the core until that item ends, and the weights then repay the time. |

## Result

RESULTS

## What remains

- An operator that more than eight queries share is never stopped, because each would resume in its own pass over the source.
- A query whose cost is its output, and not its CPU time, is left to `'max-output-rate'`. One whose state evicts the pages of others is isolated only if its own operators take the time, and keeps its memory then.
- A query that has merged or been replaced since the last checkpoint needs a restart.
