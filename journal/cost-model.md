# Statistics and the cost model

## Problem

`auto` chose by the shape of a query. Shape cannot tell whether keys repeat within a pane, whether a filter keeps a
thousandth of the rows, or whether a key follows the source partitions. Those decide between the strategies.

Unless stated otherwise, figures are thread CPU time from single runs on a shared 8-core AMD EPYC with a load average of
30 to 50.

## Decisions

These were made by reasoning; the alternatives were not built.

| question | options | choice |
| --- | --- | --- |
| What do readers collect? | Sketches of every value cost a hash per column and event, and say nothing about joins or correlated columns. | A row sample. The frequent-items sketch runs on the leader, over sampled rows. HyperLogLog sees only new dictionary entries. |
| How is marginal cost found? | A formula per strategy would repeat every sharing rule. | Build the real plan with and without the query, and subtract. |
| Which task is the busiest? | With a load per task, `single` looks free on a task that has slack, until a rescaling moves it. | Add the busiest share of every operator. |
| Can a query switch alone? | An exchange stays while one query uses it, so no single switch removes it. | All windows with one routing switch together. |

## Routing key and parallelism

Both are permanent for a query, because they place its state. They were first fixed by rule, and are now priced (b4b8df4).

| question | rejected by reasoning | chosen |
| --- | --- | --- |
| Which parts of a key? | All subsets: each costs one plan per `CREATE QUERY`. | Single keys, and the parts that running queries route by. A part has no less skew than the whole, so it wins only by sharing. |
| How is "8 tasks" stored? | A list of tasks would change with every rescaling. | Eight evenly spaced key groups, by masking the hash. Checkpoints and recovery did not change. |
| Are messages priced? | At a guessed 15 µs each, the first moving average on 200 tasks would take 32 of them, and all later queries would share that exchange. | No. All exchanges of a stage share their messages, so only the fan-out per row counts. |

So the model limits parallelism only when very few readers feed very many tasks. Tests show those choices, and equal output
under random placements. The gain of neither choice was timed on a cluster.

## Calibration

`GraphBenchmark --rate 1000000 --warm-up-seconds 10 --seconds 10`, one forced query at a time, before the operator changes
of 8dedb28. Cells are ns per event in each stage, summed over tasks.

| query | keys | tasks | `key` | `two-phase` | `time` |
| --- | --- | --- | --- | --- | --- |
| bars, 1 s | 100 | 4 | 17 + 21 | 12 + 1 | |
| bars, 1 s | 40,000 | 4 | 31 + 53 | 53 + 13 | |
| bars, 10 s | 40,000 | 4 | 28 + 47 | 50 + 6 | |
| bars, 1 s | 40,000 | 16 | 43 + 54 | 77 + 20 | |
| VWAP by sector | 40,000 | 4 | 27 + 17 | 24 + 1 | |
| moving average | 100 | 4 | 20 + 99 | | 20 + 36 + 7 + 65 |
| moving average | 40,000 | 4 | 30 + 107 | | 48 + 162 + 522 + 564 |

The constants of `CostModel` were read from the differences between these rows, not fitted by regression. Decoding comes
from `record-codecs.md`. The price of a filter, and how a stage divides into sorting, frames and encoding, are guesses.

My first guesses had two clear errors. Handing a frame to a slice costs about 3,000 ns, where I had put 2,000. And I had
taken sending to be independent of the task count, but it grew by 12 ns from 4 to 16 tasks.

A later check, in a harness that was not kept, ran the strategies in turn, step by step, on another seed. Cells are ns per
event on the busiest task, measured and (predicted). Checksums were equal within each row.

| query | tasks | `auto` chose | `key` | `two-phase` | `time` | `single` |
| --- | --- | --- | --- | --- | --- | --- |
| moving average | 4 | `key` | 53 (41) | | 440 (537) | 165 (125) |
| moving average | 16 | `key` | 19 (13) | | 146 (210) | 152 (123) |
| bars | 16 | `two-phase` | 10.3 (6) | 8.4 (4) | | 77 (48) |
| VWAP | 16 | `two-phase` | 11.0 (11) | 3.9 (1) | | 25 (27) |

The model picked the cheapest each time, but its small prices were too low by a factor of up to four. These predictions
precede the second fix below. The other planned cells timed out on the loaded machine.

### Second calibration

`bench-graph --partitioning STRATEGY --warm-up-seconds 4 --seconds 5` at 648f4e1 and 2M events/s, with 19 runs at a time on
32 vCPUs. Cells are again ns per event and stage.

| query | keys | tasks | `key` | `two-phase` | `single` | `time` |
| --- | --- | --- | --- | --- | --- | --- |
| bars | 100 | 4 | 82 + 22 | 11 + 2 | | |
| bars | 40,000 | 4 | 61 + 44 | 55 + 10 | 45 + 44 | |
| bars | 40,000 | 16 | 69 + 51 | 75 + 14 | | |
| VWAP | 40,000 | 4 | 63 + 17 | 18 + 1 | 49 + 16 | |
| VWAP | 40,000 | 16 | 53 + 18 | 32 + 1 | | |
| moving average | 100 | 4 | 25 + 92 | | | 23 + 48 + 5 + 64 |
| moving average | 40,000 | 4 | 35 + 111 | | 34 + 125 | over the 30 s limit |
| moving average | 40,000 | 16 | 45 + 108 | | | likewise |

Sending rose from 12 to 20 ns, a join fell from 12 to 7, a boundary from 2,000 to 1,400, and the pass over a slice for its tail
rose from 6 to 20. Four other constants moved by about a tenth. The windows' first stage under `key` costs 53 to 82 ns, twice
that of the moving average, and I did not find out why. I took the lower figure, because on real processes `key` and
`two-phase` differed by only about 30 ns per event for VWAP. No choice in the planner's tests changed.

### On real processes

The first table used a new cluster and feed for each cell, and 20 million events. `auto` reached 90% to 102% of the best rate,
but `single` was the fastest in four of six window cells, which showed that compilation dominated. The comparison now keeps
one cluster and log per layout, and repeats each strategy. With 40 million events, a run took 4 to 15 s, `auto` reached 93% to
108%, and `single` won no cell. The 93% compared two runs of the same strategy, so later rounds now reverse their order.

With 80 million events at dfeee22, `auto` reached 96% to 110% on two layouts. On `scattered`, bars under `single` had another
checksum than under `auto`. I repeated those two strategies on three clusters and printed each topic's partition count. The
40 runs with one partition had the same checksum. The one run with another checksum had the same row count and two partitions.
The default count follows a sampled estimate, and the checksum included the partition index, which was a fault of the
comparison. The count of the original run was not recorded. With the index removed (f8893e0), one more run of `scattered`
had equal checksums for every strategy.

## What failed

**A greedy choice ruined the main job** (396b298, fixed in c138c29). `time` and `single` had to beat the *marginal* cost of
`key` by a factor of 1.2. With a sample, 50 of the 100 moving averages of `standard.sql` did, and left the shared exchange.
The model's own price for the whole plan rose from 370 to 399 ns. Now the whole plan must become 1.1 times cheaper, and all
100 keep `key`. No single-query comparison could have shown this.

**Chao1 is too low for a long tail** (same commits). On a real cluster, `EXPLAIN ANALYZE` showed 0.19 partial aggregates per
event against an estimate of 0.069. Chao1 gave 17,938 for 40,000 symbols, and HyperLogLog 40,731. Extrapolation now fits a
gamma distribution, which tests hold within 10% for uniform keys and 15% for a long tail. It does not know where the tail
ends, so it overestimates long panes. The same output showed a skew of 1.01 against 1.15: I had weighted aggregates by the
frequency of their keys.

**Costing all running queries was too slow.** It took `PlannerTest` to 99 s. The chooser now caches each query's first
operator, and plans only the queries that the new one could share with. Queries 901 to 1,000 (`standard.sql`, repeated) take
5.2 ms each. Pricing and revising all 300 took 130 ms in a first call, and a revision runs on the coordinator's thread.

**The sampler missed its budget of 3 ns twice.** At 1,000,000 events/s on 4 tasks, five one-second intervals each:

| version | ns per event | bytes per second, all tasks |
| --- | --- | --- |
| box each sampled row (the figure includes reading the timer) | 8.3 to 9.4 | 59,000 |
| encode each sampled row at once | 4.2 to 5.7 | 95,000 |
| count and sample in separate methods | 2.3 to 2.6 | 94,000 |

I blamed the sampled rows, but the second version cost the same per event at twice the rate. The likely cause is that the
compiler inlined the rare path into the counting method, which then was too large to inline.

## Rules in release 0.4.0

`auto` builds the shared plan with each applicable strategy, and takes the one that adds the least CPU time to the busiest
task. `time` and `single` must make the plan 1.1 times cheaper, because `key` queries cannot share their state. Without
statistics, a query with a key gets neither. `auto` never takes `time` if `key` can [split](../docs/scale.md#hot-keys) the frequent keys.

Under `key` and `two-phase`, forced or not, the planner prices two more choices in the same way:

| choice | candidates | when another than the default wins |
| --- | --- | --- |
| routing key | the whole key or the `'partitioned-by'` column in it, which is the default; each single key; every part by which a running query routes | `GROUP BY symbol, venue` or `PARTITION BY symbol, venue` beside an exchange by `symbol`: no row is sent again |
| parallelism | all tasks, which is the default; then each lower power of two, while the cost falls | very few readers would each send to hundreds of tasks |

A routing that no running query has must also make the plan 1.1 times cheaper, and needs statistics. Where a running exchange would do, any strategy that adds one also pays for an exchange of all rows, with the join and the filters that it repeats. With limited
parallelism, the tasks are evenly spaced, and frequent keys are not split.

`EXPLAIN` prices the strategies with the current statistics, so a rejected one can be the cheapest if the strategy was
forced, the data has changed or its gain is below the factor 1.1. The prices compare plans; they omit Kafka and the network.

| decision | changes while the query runs |
| --- | --- |
| `key` or `two-phase` for a window | Checked every 15 s unless forced. It switches at a cut if that makes the dataflow 1.1 times cheaper. |
| Frequent keys under `key` | They are [split by time](../docs/scale.md#hot-keys) within seconds. |
| Any other strategy, the routing key, the parallelism, the [operator group](hot-keys.md#operator-groups) | Only with a replacement that changes `'partitioning'` or needs other state. So it is chosen for at least 4 tasks and 2,000,000 events/s. |
| Result partitions | Never. |

#### Joins and unions

A query with a join of streams or `UNION ALL` has only the strategy `key`, and the windows in it have partial aggregates where they can. Both inputs of a
join are merged into event order within each key, in every step. An inner interval join also takes the equalities of a later `WHERE` as keys of its state,
unless a filter up to that one can fail. They do not change the result key.

| inputs | what moves |
| --- | --- |
| both grouped alike by a join key: by an earlier operator, or by `'partitioned-by'` with one partitioner and partition count | nothing |
| one grouped by a join key, on at least 16 partitions or by a hash | the other |
| otherwise | both, by the hash of the keys; to one task if there are none |

### Statistics

The planner evaluates a query's filters, joins and keys on a sample of about 16,000 recent rows. Readers refresh it every
10 s. If there is none from the last minute, `CREATE QUERY` and `EXPLAIN` sample the topic. With fewer than 500 rows, the
planner assumes 1,000 keys and selectivities of 1/10 for an equality and 1/3 for a range. It always assumes those for
conditions on aggregates. Statistics are held in the leader's memory.

`ANALYZE [table]` samples the topic now, and returns one row per column:

| field | meaning |
| --- | --- |
| `events_per_second` | The rate in event time, which reading a backlog does not change |
| `distinct_values` | For `VARCHAR` while queries run, a count over all rows read, within about 5%. Otherwise an extrapolation, which is low for a long tail and NULL if no sampled value repeats. |
| `null_percent`, `frequent_values` | Shares of the sample |
| `partition_correlation_percent` | 100 if the value determines the source partition or the reverse, and 0 if they are independent |

A task that does not answer `EXPLAIN ANALYZE` within 3 s is left out, and `Profiled shards` counts the shards of the others.
