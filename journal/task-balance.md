# Balancing the tasks of a mix

## Problem

A mix has `OVER` by a 14-value key with 33% on one value, by a 300-value key with 15%, and by instruments with up to 45%.
`bench-graph` did not show the consequence, because it planned without statistics and split keys only for trades. Once it planned
as the coordinator does (f9d8e9eb), mix 5 on 8 tasks had **15 exchanges of source rows** where three routings exist, and split keys in five.

- Every operator with a `RANGE` frame got a second exchange, of all its rows, to undo the split. It took the `ROWS` calls with the same filter along.
- Each column was split by itself, down to keys with 0.5% of the rows, whatever its operators cost.
- `(instrument, market)` was routed in three ways, depending on the filter of the query that came first.

## Options for a frequent key

| option | outcome |
| --- | --- |
| Send a frequent key to several tasks, each with some operators, and change that assignment at cuts | Not built. State would move at plan changes, and a restore would need the files of other key groups. Each copy also repeats the receive and the masks: an estimated 130 ns per event for mix 5, against 200 for slices. |
| A fixed key-group offset for each group of operators | Built for the operators that cannot be split. The offset is part of the query's placement, so checkpoints need no change. Each group costs a whole exchange, so it is no answer for all operators. |
| Slices, and a copy of the split keys' rows for the owner | Built. It replaces the second exchanges. |
| Split every skewed column | Each costs a queue, a second evaluation of its filters, and boundaries. |
| Split few keys, and give their slices to the tasks with the least other work | Built. It also compensates for unsplit keys of other exchanges, owner copies and heavy readers. |
| Weights from measured CPU time | Not built. It needs a clock in every exchange, and a paused worker would change the plan. |

All built options are in 0fdf4f70. The chooser searches 1, 2, 4, ... keys per routing and finds the weights by bisection. A weight is at most 4/3,
which bounds the harm of a wrong constant. Eight tasks now have one layer in place of four, so three keys have 10 slices in place of 24.

An operator group is full by an absolute rule, 0.2 cores above the mean at 2,000,000 events/s. A rule relative to the plan was rejected
on paper: the plan is small when its first queries are created, so they would open groups that cost an exchange forever.

## The model against measurements

A temporary patch timed each exchange's consumers per task. Single runs of the unsplit plans, 8 tasks, 2,000,000 events/s, 2 s after 2 s of
warm-up, with 18 JVMs on a 32-vCPU AMD EPYC VM, at da9b14b9. Cells are ns per row: the model's, and the slope of a task's time over its rows.

| mix | instrument | market | broker | unsplit: ns per event, busiest / mean | planned with statistics and splits |
| --- | --- | --- | --- | --- | --- |
| 1 | 2,290, 2,300 | 436, 610 | 350, 455 | 4,070, 1.43 | 4,363, 1.10 |
| 2 | 1,966, 1,437 | 619, 627 | 148, 238 | 3,435, 1.43 | 3,965, 1.15 |
| 3 | 2,397, 850 | 347, 298 | 392, 343 | 4,038, 1.20 | 4,361, 1.08 |
| 4 | 2,284, 1,372 | 291, 345 | 413, 360 | 4,262, 1.16 | 4,171, 1.27, no split |
| 5 | 2,470, 1,981 | 514, 615 | 311, 349 | 3,428, 1.47 | 3,982, 1.13 |
| 6 | 2,357, 1,554 | 423, 560 | 343, 293 | 3,794, 1.33 | 3,961, 1.30, no split |

The model was too high for the main exchange and mostly too low for the others, which each repeat the join and the comparisons. d8adfb2f
halved the cost of a call, and prices a join and each filtered column once per exchange. It still takes a third of the rows to pass an alert's
condition, and ignores types.

## Heavy partitions

A reader decodes a row and then sends it to every exchange, which took 140 to 370 ns in these runs. b558e7fd can put one exchange by time
before that work. Decoding in several tasks [was built later](shared-decoding.md), and rejected here: a record's class depends on its partition's watermark, which depends on decoding
all earlier records, so the decoded columns would have to return to the reader. That is an exchange more, and costs about as much as decoding Avro.

With half of mix 5 in one partition, the busiest task had 1.57 times the mean without splits and 1.20 with them, decoding excluded. The
weights alone did that: the chooser found the first stage too cheap for the additional exchange.

## Queries that start at different times

`--start-times 15` exhausted a heap of 9 GB on mix 1. A walk of the object graph found 10 operator graphs alive after 11 plan changes. A
reattached operator kept the buffer pool of its first graph, and a free buffer referred to that graph. A task now has one pool, which a
plan change empties, and the walk finds one graph.

Queries that merged after catching up keep their own frames and window merges. They share exchanges, masks, key runs and panes. Merging
two histories would need the longer one of each key, and new visible counts for every call; it was not built.

## Wrong guesses

- The 14-value key looked like the main imbalance. In mix 5 one instrument with 18% costs more, because six times as many operators follow it.
- The marginal price of a new exchange misleads. The first query's filter makes it cheap, and later queries then find it free. A new
  routing now pays for all rows if a running one would do.
- A switch of strategy must gain 10% of the whole dataflow, which no group of windows does among 300 queries. With a threshold of
  10 ns (b558e7fd), both runs of mix 1 on real processes changed their plan within 15 s of the start, while the workers were still compiling.
  No gain had been measured, so the threshold is 10% again.

## Not measured

Scaling from 2 to 16 cores has no figure. In the one attempt, at 067e19cd, mix 1 on 16 tasks made no progress for 60 s, and three smaller clusters
did not finish in time. That machine's vCPUs waited 2,021 s for their host during 2,380 s of CPU time, which is the likely cause: mixes 1, 3 and 5 then
ran on a quiet machine, and mix 1 on 16 tasks made progress on a loaded one.
The [balance table](earlier-measurements.md#balance) predates this chooser. With it, `bench-graph` gave 1.16 in rows for a 50% key on 64 tasks.

`standard.sql` with every query in a cohort of its own had 329 MB of state in place of 195 MB, after 6 s at 250,000 events/s. At da9b14b9 on
8 tasks it took 1,219 ns per event in place of 1,154, and mix 1 took 4,134 in place of 4,363, in single runs.
