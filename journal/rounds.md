# Fewer rounds and cheaper split keys

## Problem

With split keys, a step of `standard.sql` had five stages. Each ends with a round of messages that waits for the slowest
node, which took 115 ms among 1,000 workers. A split also made an event 27% more expensive in the operator graph on 8 tasks.

| stage | before | now | why the round after it exists |
| --- | --- | --- | --- |
| 0 | route source rows | the same | A reader has rows of every key. |
| 1 | reduce slices to tails | also all panes | A slice does not know the rows before it. |
| 2 | combine tails | also merges by symbol, and coarser panes | The boundaries return to the slices. |
| 3 | `OVER` and all panes | `OVER`, and merges by joined columns | Before: partial aggregates. Now: results go to their writers. |
| 4 | all merges | | Results went to their writers. |

Panes need no boundaries. They waited only because they share filters with `OVER` operators.

## Method

The machine was shared. Two simultaneous processes differed by 10 to 20% in code that both had, so my first comparisons
meant nothing. Each row below is therefore one run of `bench-graph` in which the versions had class loaders of their own and
took turns, step by step, on one core. Cells are thread CPU time in ns per event; compare only within a row. No row was
repeated, and stages with equal code differ by up to 4%. Checksums were equal within each row.

| tasks, rows per task and step, symbols | start | frames and four stages | split panes | final states at cuts |
| --- | --- | --- | --- | --- |
| 8, 12,500, 20,000 | 930 | 946 | | 872; 732 without a split |
| the same | | 800 | 757 | 744 |
| 16, 12,500, 20,000 | 663 | | | 630 |
| 48, 2,000, 2,000 | 1,916 | | | 1,844 |
| 2, 50,000, 40,000, no split | 757 | | | 759 |

## Changes

**Frames** (2bb3b40). Every exchange and boundary channel had a buffer per task, and a step asked each of about 150 channels
about each task. Channels now append frames to the stage's messages and receive only their own frames. In separate processes,
this gained 0 and 4% on 100 tasks and 7% on 200 (3,344 to 3,117), which is within their noise. The combining stage fell
in all three pairs, by 3 to 19%, and the heap of 100 tasks from 1,308 to 1,221 MB. I had expected more: at that size the cost
is cache misses on operators that see a few rows each. One list of references per stage and step still has the task count as its length.

**Four stages** (6806dc4). Consumers that feed no `OVER` attach to the first stage's copies of the filters. The exchange
emits sliced rows in batches of their own, so tails select whole batches and copy nothing. Shared filters now run twice for
all rows, which costs about 2% and saves a round.

**Split panes** (d7ea08b). Unsplit keys use an ordered pane, whose partial aggregates wait one stage in a queue. Only split keys
have positions and an exchange. This gains 5%, and a third of the exchanged bytes (36.1 to 23.8 per event). With all changes,
the heap of 16 tasks fell from 1,433 to 986 MB. The queue would add a stage before a coarser aggregation, so there the planner
uses a split pane only if boundaries need that stage anyway.

This change introduced a leak. The pane's profile referred to the graph's builder, and that to the previous graph, so every plan
change retained 13 MB. A long fault test with 1 GB workers found it; the equivalence tests and the simulation could not.

**Final states at cuts** (c0f42dc). An owner needs a split key's state only for a checkpoint or a plan change. This gains 2%,
which is near the noise.

## 1,000 tasks

1,000 graphs do not fit this machine. I built only the 64 that read, told them that there are 1,000 tasks, and dropped the messages
to the others. That is exact for the source stage alone, which took 293 ns per event before and 276 after, in separate runs with
2,000 reference rows. This is 4.3 ms for a reader's 15,600 rows, where real nodes took 49 ms, so warm operator code explains
little of that figure. No real cluster was measured for this entry.

## Balance

Rows of the busiest task over the mean, in 2 s at 2M events/s. The runs on 200 tasks had 2,000 reference rows, to fit the heap.

| hot share | 16 tasks | 64 | 200 |
| --- | --- | --- | --- |
| 8% | 1.12, as before | 1.17 | 1.32 |
| 50% | 1.10, as before | 1.19 | 1.23 |

## What failed

| attempt | result |
| --- | --- |
| Small frames carry their own strings, with no state per pair of tasks (e974850, removed in 22b8222) | Source stage 251 against 276 among 1,000 tasks, but 26% more bytes, which cross two encrypted links. On 48 tasks, 1,863 against 1,844. |
| The queue joins the sliced batch with the next (not committed) | 1,853 against 1,863 on 48 tasks |
| Two layers in place of four (one constant, not committed) | 701 against 701 on 16 tasks |

Two designs with three rounds were rejected by reasoning. If each slice sent its tail to all later ones, the hottest key's several hundred
slices among 1,000 tasks would need tens of thousands of frames per operator and step. If the combiner computed the first rows of each
slice, it would compute most rows wherever a slice is not much longer than a frame.

## What remains

A split still costs 19% on 8 tasks. In the profile, nearly half of that is boundaries, and most of the rest is the second pass
through the filters and the queue. There the busiest task takes as long with a split as without (117 against 115 ns per event), although
its share of the rows falls from 1.59 to 1.05 times the mean: a hot key's rows form long runs, and are cheap. For an 8% key, a split
thus begins to pay only above 8 tasks.
