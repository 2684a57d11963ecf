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
- At the end of a minute, 16 of the standard queries took 91% of a late step's first 0.4 s, and were isolated from a worker that had just been promoted. Only a single query is now isolated that early.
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

7af7f780 on an idle AMD EPYC: the 300 standard queries on a worker with two cores, and the broker, the coordinator and the generator on two more. One query was created, and dropped after 22 s.
The figure is the greatest age of the others' committed time in `SHOW TASKS`, in three runs. It is about 1.1 s without that query, of which the age of the status is up to 0.45 s. No run restarted the dataflow.

| added query | events/s | greatest age, s | isolated |
| --- | --- | --- | --- |
| self-join of ten minutes by venue, created with the override | 200,000 | 1.67, 1.80, 1.54 | always |
| self-join of one second by symbol | 200,000 | 1.66, 1.92, 1.41 | twice |
| percentile and distinct count in a `HOP` of five minutes | 200,000 | **2.71**, 1.86, 1.96 | always |
| median of five minutes | 200,000 | 1.80, 1.37, 1.16 | no |
| `HOP` by 10 ms | 200,000 | 1.26, 1.26, 1.34 | no |
| backfill and its merge | 200,000 | **2.19**, 1.70, 1.78 | no |
| high of five minutes | 400,000 | 1.56, 1.60, 1.32 | no |
| the same with `'max-state'` | 400,000 | **2.26**, 1.27, 1.46 | no |

**Three of 24 missed the 2 s,** all in the first run. They were not traced, but on a shared machine such peaks came from the plan change: a graph takes 0.25 s to build, and then the compiler takes one of the two cores. A merge also stops the
primary for 0.7 s, and loaded its state in 0.75 s, of which 0.4 s copied 6 MB key by key. Only states up to 1 MiB are copied now. The committed time also stands still for about 0.4 s between a stop and its record, while the others' rows are committed.
The high also ran for 130 s on a shared machine: 1.70 s, and 1.91 s at its drop. An earlier such run reached 9 s from the moment at which a run on other cores slowed too.

In a profile of a saturated worker with mix 7, sampling and the [latency meter](latency-breakdown.md) had 0.13% of the CPU time, and the guards 0.08%. With `standard.sql` they had 0.46% and 0.17%. No comparison with and without them was timed.
In the six saturated runs of the main job and the mixes in that entry, no query was isolated, and `CREATE QUERY` took at most 0.7 s.

## What remains

- A join yields only between two event times, so the rows of one key and time are one call ([N267](bugs/N267-join-yields-between-times.md)).
- An operator that more than eight queries share is never stopped, because each would resume in its own pass over the source.
- A query whose cost is its output, and not its CPU time, is left to `'max-output-rate'`. One whose state evicts the pages of others is isolated only if its own operators take the time, and keeps its memory then.
- A query that has merged or been replaced since the last checkpoint needs a restart.

## Rules in release 0.4.0

| The dataflow | A query is isolated when a step is late by | and operators that only it uses take |
| --- | --- | --- |
| has kept up in the last 10 s | 0.5 s, or half of a longer `--latency-target` | a third of the time |
| has kept up earlier | the same | 90% |
| has not kept up since its start | 3 s | 90% |

It must also take ten times as long as the mean of the others. Up to eight queries that share such an operator are isolated together, and so are several that together take 90%.
Queries that share an operator need its share for 1 s, and several others for 3 s. Unless ten times as many queries remain, a single one needs 90% for 1 s.
A query that has been replaced or has merged since the last checkpoint is isolated only after 3 s, and with a restart of the dataflow.
