# The operator graph and plan changes

## Problem

Every `CREATE QUERY`, `DROP QUERY` and change to a reference table gives each task a new plan, and the task processes no
rows while it switches. With `workloads/standard.sql`, the operators hold hundreds of megabytes.

## Options

| option | outcome |
| --- | --- |
| Edit the running graph | Not built. Scopes, predicate groups and exchanges would each need a way to unbind. |
| Rebuild everything, and move all state through snapshots | Not built. Writing a full snapshot alone took about 600 ms for 446 MB of retained state. |
| Rebuild the stateless part, and keep each stateful operator whose plan record is equal | Chosen. |

A kept operator reads its input through `OperatorLinks`, which the new graph points at its own scopes. That costs one
indirection per column and batch. An operator whose calls changed goes through a snapshot, like a restore.

## Measurements

One task with all 300 queries (759 plan nodes, 7 generated loops) and 522 MB of retained state after 13 million events.
Thread CPU time on a shared machine, for three successive switches of each kind, so the first includes JIT warm-up.

| change | planning | switch |
| --- | --- | --- |
| add a copy of `bars_000`, which changes no stateful operator | 49, 31, 24 ms | 49, 18, 18 ms |
| add a copy of `moving_average_000`, which adds a call to the OVER operator that sees every trade | 38, 19, 17 ms | 201, 130, 85 ms |

The figures leave out what the next steps pay to refill pane key tables, string caches and exchange dictionaries.

## Snapshots

An operator's first checkpoint is always a snapshot. Its next one comes earlier by its rank in size, which spreads
snapshots over the chain. With a chain of 4 and a checkpoint every 6.5 million events, the first five files had 62, 65, 71, 64
and 76 MB. So at this interval a file of mostly deltas was as large as the first full one, and took 330 to 540 ms to write.

## Wrong guess

The event-time column equals the row time, so the graph binds it as `$time` and an exchange sends it once. The first
version did that in every scope, on the assumption that a window renames its keys. A key that is a plain column keeps its name, so
`GROUP BY trade_time` returned the last instant of the window. `ReferenceEquivalenceTest` found it on its first run. The
alias now ends at a pane.

## What the equivalence test found in the planner

The three workloads passed at once. Stacked and overlapping queries did not:

| symptom | cause | found by |
| --- | --- | --- |
| Wrong rows from an operator stacked on a top-N | Rows with equal times kept the order of the group keys instead of (top-N keys, rank). | random queries |
| Wrong rows from an OVER on window results | `GROUP BY a, b` and `GROUP BY b, a` shared the OVER operator, although they order ties differently. | reading the first fix, then a new test query |
| The graph could not be built | Two aggregations shared a merge. The first moved its join after the panes, and the second read that join in an argument. | a wrong diagnosis of the next row |
| The same | An aggregation reused a roll-up pane, whose calls are evaluated by a finer pane before the join that its argument reads. | random queries, 2 of 150 seeds |

The last three need two particular queries in one plan, so a test that runs one query at a time cannot find them.
