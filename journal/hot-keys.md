# Hot keys

## Problem

Under `key`, one task computed every row of a symbol. `GraphBenchmark` with `basic.sql` on 200 tasks put the busiest at
16.4 times the mean in rows for an 8% symbol, and at 98.1 times for a 50% symbol. The goal was 1.5.

All figures are single runs on shared, overloaded machines, most with 3 s of warm-up and 3 s measured. Row counts, bytes
and heap sizes are reliable. CPU totals are not: one unsplit run was slower than its split counterpart.

## Design

These options were decided by reasoning. Only the chosen ones were built.

| question | rejected | chosen |
| --- | --- | --- |
| How does a slice get the preceding state? | A chain from slice to slice needs as many message rounds as a frame spans slices. A fixed time overlap is wrong for `ROWS` frames. | Tails go to one task, which answers all slices: always two rounds. |
| Where is state between steps? | With the last slice: checkpoints and plan changes would depend on the split. | With the owner. Snapshot and restore code did not change. |
| Who combines tails? | The owner: 23 operators times about 140 slices per step on one task. | A task at a different offset from the owner for each operator. |
| Which tasks get a key? | All tasks for every key: keys times tasks slices. | A key-group range in proportion to the share: fewer than keys plus tasks slices, for any task count. |
| How is order restored? | A merge of encoded rows in the writer. | Slices ascend with the task index, and the writer already concatenates in that order. |
| Where are split rows computed? | A second operator tree: windows would need two inputs, and errors two paths. | In the same operator, which loads a boundary and clears it after the step. |

The combiner has its own copy of the state, because its stage can be steps ahead of the operator's snapshot.

## Which keys to split

The first threshold was a tenth of a task's fair share. It left too little margin, since unsplit keys just below it
collide, and their shares come from about 19 samples each. Rows of the busiest task over the mean:

| workload, hot share | tasks | threshold 0.1 | threshold 0.04 |
| --- | --- | --- | --- |
| basic, 8% | 16 / 64 / 200 | 1.22 / 1.38 / 1.28 | 1.10 / 1.11 / 1.18 |
| basic, 50% | 16 / 64 / 200 | 1.08 / 1.23 / 1.25 | 1.17 / 1.12 / 1.12 |
| standard, 8% | 16 / 64 / 200 | 1.22 / 1.44 / 1.49 | not run / 1.21 / 1.45 |
| standard, 50% | 16 / 64 / 200 | 1.10 / 1.22 / 1.37 | not run |
| real cluster, basic, 8% | 64 / 200 | 1.45 / not run | 1.20 / 1.26 |
| real cluster, basic, 50% | 16 / 200 | 1.07 / 1.36 | not run |

0.04 stayed. It doubles the combiners' time for `standard.sql` on 200 tasks, from 241 to 472 ns per event of about
3,600, and gains little there.

## Layers

200 real workers gave 1.51 for an 8% key. The rows of each of 200 tasks in `bench-graph` showed three causes:

- Every third task had about 0.2 more. Those are the 64 readers, so some pane runs before the exchange.
- The hottest key's tasks had about 0.15 more, and one run of some twenty tasks 0.25 more. Ranges follow rows, but a key in
  many watchlists has more work per row.
- Shares come from 190 sampled rows per task.

I expected sampling noise to be a large part, but 16 times the sample gained little at 8%. Weighting a key by its work would
need the plan and the selectivity of conditions on aggregates, so it was not built. Layers need neither: with L of them, a
key's range is L times as wide, and a task averages L keys. These runs cover 2 s at 2M events/s of `standard.sql`, with the
two constants changed by a patch that was not kept.

| layers | sampled rows per task | 8% key | 50% key | ns per event at 8%, compilation included |
| --- | --- | --- | --- | --- |
| 1 | 190 | 1.45 | 1.42 | 3,503 |
| 1 | 3,000 | 1.40 | 1.28 | 3,423 |
| 2 | 190 | 1.38 | 1.26 | 3,536 |
| 2 | 800 | 1.26 | 1.19 | 3,476 |
| 4 | 190 | 1.32 | 1.23 | 3,568 |

Four layers stayed (9c29166), because a larger sample loads the coordinator's one thread. They make up to keys plus four times
tasks slices. The readers' pane remains, and real processes at 500,000 events/s still give 1.44.

## Cost

| run | ns per event, unsplit | split | busiest task, unsplit | split | heap MB, unsplit | split |
| --- | --- | --- | --- | --- | --- | --- |
| standard, 8 tasks, 50%, 500,000/s, 10,000 symbols | 1,246 | 1,406 | 453 | 181 | 531 | 658 |
| standard, 16 tasks, 50% | 1,140 | 1,814 | 372 | 119 | 1,421 | 1,895 |
| standard, 16 tasks, 8% | 1,838 | 1,550 | 187 | 103 | 1,547 | 2,099 |
| basic, 200 tasks, 50% | 350 | 629 | 58 | 6.1 | 1,198 | 1,314 |

Result checksums were equal in each pair. A split costs total CPU time and memory, so it starts only at a predicted
imbalance of 1.4. That threshold is a judgment, not a measured break-even point.

With a single symbol and `basic.sql`, the busiest task took 115, 68, 32 and 9.4 ns per event on 1, 2, 4 and 16 tasks.

## Failures and wrong guesses

- The added heap looked like the many exchanges before window merges, one per filter branch. One exchange per pane
  (018ccad) lowered exchanged bytes from 33.8 to 33.1 per event and the heap from 658 to 652 MB, and added a stage.
  It was removed in 301c564.
- The required sample grew with the task count, but only readers sample. By arithmetic, 200 tasks on 64 partitions could
  never have split. The sample size is now divided among the readers.
- A cluster with 200 tasks on two cores read no row, and its coordinator lost the lead. On four cores it ran.

## One writer for all queries

On a real cluster, `standard.sql` on one symbol took 26 s with one worker, and about 24 s with two or four. The last two figures
are from progress lines, because a timeout ended their verification. All wrote at most about 5 million rows/s. A key has the same
partition in every result topic of one size, and that partition's writer was the key's owner in every query. The balance figure
excludes writers, so it could not show this.

Writers are now rotated by the query's name (5eae9a2), and the same runs took 32.9, 23.6 and 18.7 s. The change does not affect
one worker, so its 26 against 33 s comes from noise or other commits. An unsplit key's rows now rarely have their writer in the
task that computed them; that cost was not measured.

## Open

- A new hot symbol causes two or three plan versions, because the two-second sample passes through a mixture. With 8 tasks,
  `basic.sql` at 50,000/s and a 50% symbol that changed every 15 s, one minute had 7 versions, a balance of 1.17 and a worst
  latency of 280 ms. With 300 queries latency stayed below 600 ms.
- With one `OVER` operator and 200 tasks, the busiest task uses twice the mean CPU time although rows are even. The combining
  stage costs about 28 ns per event in all, so the hottest key's combiner is the likely cause. A two-level scan would divide it.
- A bounded `RANGE` frame is never split automatically, because its row count is unknown to the planner.

## Rules in release 0.4.0

| case | what happens |
| --- | --- |
| strategy `key`, a frequent key that fits its worker | The worker's threads run [different queries](#division-by-query) on it. There is nothing to configure. |
| the same, if it overloads a worker, or one of its operators overloads a thread | The coordinator splits it into [slices](#slices). |
| the same, under a [frame that cannot be split](../docs/scale.md#hot-keys) | [Operator groups](#operator-groups) run different queries on that key in different shards. |
| strategy `time` | Every row is routed by time. It suits `OVER` with few keys or none, and queries without `OVER` or a window. |
| a few shards read most rows | If their first stage is expensive, the coordinator routes all rows by time directly after the scan. |
| one partition has two thirds of a reader's backlog | Up to four idle tasks of the same worker decode its record batches, and the reader applies the watermark and routes the rows. `EXPLAIN` names such a reader at the scan, and `shared_records` in `SHOW TASKS` counts the records. Catch-up dataflows, tables with `ARRAY` columns and records above 2 KiB are excluded. |

`EXPLAIN QUERY` shows the split keys, and `SHOW TASKS` has `plan_version` and each task's `computed_rows`.

```
Exchange routing=hash[symbol] split_by_time=['A' 50.0%, 'B' 8.0%] task_weights=0.41..1.12 merge=[symbol, event order]
```

### Division by query

At a checkpoint, a shard divides the operators behind an exchange if they took more than 1.05 times a thread's share of the task's time. Each part gets
about 0.6 of a share, by the measured time of its operators. The parts are united again below 0.7 in total. `divisions` in `SHOW TASKS` counts both changes, which become rarer if they
repeat. This applies to any operator, including `EMA`, `RANGE` frames, sessions and joins.

An operator stays with those that read its results. The frames of one key set are one operator, unless they are in different [operator groups](#operator-groups).
An exchange with slices is not divided, and while a plan has any, the others change their division only with the plan.

### Slices

The split keys form one layer per 16 shards, and at most four. A layer covers the shards in proportion to their **weights**, which are
lower for shards with more other work: a heavy source partition, or keys that stay unsplit in any exchange. No weight exceeds 4/3. A key gets a range of its layer in proportion to its share,
and each step's time interval is spread over that range. Earlier **slices** go to lower shard indexes. A writer concatenates what it receives in shard order, which restores
the key's order without a merge.

For a window, a slice's shard aggregates panes and sends them to the key's owner. Where `EXPLAIN` shows
`split_keys_to` on the pane, the other keys pass no exchange. `OVER` takes two more message rounds:

1. A shard reduces its slice to a **tail**: the rows of its last frame, or the aggregate for an unbounded frame.
2. A **combiner** in the key's own shard takes the tails in order. It returns to each slice its **boundary**, the
   state before it. At a cut, it sends the final state to the owner.
3. All shards compute their slices in parallel.

Windows run during those rounds, so a step of `standard.sql` has four rounds with split keys, and three without.

An `ASOF` join slices both inputs alike, and needs no further round. Each sender copies its last right row of each slice to the key's other slices and to
the owner, so every slice has the row that precedes it. In the first step of a plan, the owner sends its stored row to all shards.

At a cut, the owner has all state of its keys. Checkpoints, recovery and plan changes therefore move nothing for a split.

### Operator groups

An `OVER` operator that needs all rows of a key shares no state with those that can be split. The owner of a split key receives a copy
of that key's rows for it. When such a query is created, it joins the first **operator group** of its routing key that has room.
A group is full when, at 2,000,000 events/s or the measured rate if higher, it would cost its busiest shard 0.2 cores more than the mean.
Without statistics, that shard is assumed to have 15% of the rows beyond its fair share. There are at most as many groups as shards.

Group 1 uses the common exchange. Each further group has an exchange of its own, whose `offset` moves every key by that fraction of the shards.
A query keeps its group, because that determines where its state is.

```
Operator group: 2 (its keys cannot be split by time, so each group routes a key to another shard)
    Exchange routing=hash[venue] offset=0.5 merge=[venue, event order]
```

### Plan versions

The coordinator predicts the CPU time of the busiest thread from the plan's costs and the readers' samples of the last two seconds. That is the mean over a shard's
shards, or the time of the largest operator in one shard if that is more. For each routing
key it tries to split the 1, 2, 4 and so on most frequent values, down to those with 4% of a shard's fair share, and prices their boundaries and the filters that frames and windows can no longer share.
A change is recorded in the catalog as a **plan version**, which starts at a cut. The plan alone routes a row; no sender reacts to the queues or the speed of its receivers.

| predicted time of the busiest thread | action |
| --- | --- |
| without a split, above 1.1 times that of the best split, or 1.3 times while half of the threads are idle | Split. The split then stays for at least 0.25 s per task. |
| at least 1.15 times that of the best split, or any value once a frequent split key has vanished | Replace the split. |
| no higher without a split | Remove the split. |

A key with few values often stays unsplit, because the slices of another key compensate for it. A stream below about 40 rows per shard and second keeps its plan.
After a dataflow's first records, and once latency has fallen back under 2 s after a backlog, a change waits, for at most 10 s, until latency has been under 0.6 s for 3 s.
Changes and merges are at least 2 s apart.

### Limits

| limit | consequence |
| --- | --- |
| `EMA`, and `COUNT(DISTINCT)` or a percentile over an unbounded frame | They run at the key's owner, and `time` is an error. |
| Bounded `RANGE` frames, and frames above 4,096 rows | Under `key` they run at the owner. `time` accepts them, but copies a whole frame to every slice in every step. |
| `LATEST` | Its keys are not split. Without a horizon, the readers drop the rows of a hot key that no snapshot can select. |
| An `OVER` on the results of another | It runs at the owner. |
| An interval join; an `ASOF` join with several keys, a shifted time, or an input other than filtered source rows | It runs at the owner. |
| A key that is an expression or a joined column | It is not split automatically. `time` applies. |
| Rows with equal event times | They are in one slice, so timestamps must be much finer than a step. |

One result key belongs to one Kafka partition, which has one writer. Slices encode rows in parallel, but that writer
alone copies them into batches and sends them, and one broker appends them. A key's output therefore cannot exceed the
throughput of one partition, however many shards compute it. Writers are rotated by the query's name, so other queries mostly
use other writers. On a `'partitioned-by'` table they stay with the shards that own the key.
