# Steps from a sequencer, in place of a frontier per channel

## Problem

An exchange must hand an operator the rows of a key in event order, in bounded memory, without deadlock. The first
design gave each channel its own frontier and credits. Writing down what a receiver then needs showed four mechanisms:

1. A merge that consumes part of a message and keeps the rest, because senders have different frontiers.
2. Reserved credit per channel, so that the slowest sender can always send.
3. A position on every encoded output row, so that a restarted writer can drop the committed ones.
4. A two-round agreement among all readers for each cut, including each checkpoint.

## Options

**Frontier per channel.** Readers release at their own watermark. It has the lowest latency, by one network round trip,
and no central role.

**Steps.** One task collects every reader's limit and announces a common boundary. Only final results are committed,
and nothing is final above the table watermark, so releasing earlier gains no commit latency beyond overlapping the
transfer. With a common boundary:

1. A stage consumes whole messages, and merging is a sort of one step's rows.
2. One credit counter bounds all channels. Rows that wait for a stalled partition wait in one place, the reader.
3. A writer commits whole steps. After a restart the sequencer ends a step at each committed position, so duplicates
   are dropped a step at a time, and encoded rows are opaque bytes.
4. A checkpoint is a flag on a step. A statement holds one task for one round trip.

## Decision

Steps, with three in flight so that one slow task does not idle the others. The choice was made on these arguments; the
per-channel design was not built, so there is no measurement between the two.

The known costs: a step adds half its interval to the mean latency; task 0 handles a few messages per task and step; and
a failure restarts every task, because survivors cannot run ahead of a task that is replaying.

## Details that were not obvious

- **Bounding a step without sorting.** A reader does not sort its buffer. It keeps the position of every 512th row in an
  ordered set, and the k-th sample is the limit for 512k rows.
- **Stale limits make tiny steps.** If reader A offers 100 and B offers 101, the step ends at 100, and B's old offer would
  end the next one at 101. The sequencer therefore waits until every limit accounts for the last step.
- **A fixed row budget cannot bound memory.** `firehose.sql` emits more than 20 times the rows per event of
  `standard.sql`. The budget starts at 1/32 of its maximum and follows the bytes that full steps produced.
- **Equal timestamps.** A boundary is a (time, partition, offset) position, so a step can end inside a timestamp. A
  `RANGE` frame includes the later rows of its timestamp, so a plan with one takes whole timestamps.

## Fan-in: a message per channel, or counts along a tree

A stage must know that it has all of its input. At first every task sent every other task one message per stage, even an
empty one (commit `38f932b`). Commit `4548b35` sends only messages with rows. It sums their counts up a tree of fan-out
32 and announces the totals down it, and progress reports and step announcements use the same tree.

The figures are counted from the protocol, for 64 readers, two exchanges and the sink. The two were not timed against
each other.

| Messages per step when no channel has rows | 4 tasks | 200 tasks | 1,000 tasks |
| --- | --- | --- | --- |
| One per channel | 36 | 92,336 | 2,061,936 |
| Counts along the tree | 18 | 1,194 | 5,994 |

The tree costs up to four more network hops per stage. In return, two workers need a connection only if they exchange
rows or are neighbors in the tree. A grid later replaced it (`shuffle.md`).

A link that reconnects can lose one announcement and deliver the next. The receiver would then merge two steps into one
and commit without the rows that others sent for the first. A task therefore ignores an announcement out of sequence.

## The interval follows the latency target

Steps of 100 ms shared commits that were about 400 ms apart, so they only made batches smaller. The default is now a quarter of the target. A step that fills the row budget
used to commit at once. At a steady high rate that is every step, so it now does so only if its rows were already waiting. Single verified runs on 8 vCPUs, in this order:

| case | step, ms | worker cores | broker cores | worst p99, ms |
| --- | --- | --- | --- | --- |
| default local cluster, 500,000 events/s | 250 | 2.40 | 2.19 | 4,643, after a recovery |
| | 100 | 2.54 | 2.10 | 1,055 |
| | 250, twice | 1.65, 1.86 | 1.75, 2.05 | 678, 813 |
| three brokers, 250,000 events/s, JSON | 250 | 1.02 | 4.06 | 1,269 |
| | 100 | 1.12 | 4.00 | 2,165 |
| | 250 | 0.82 | 3.25 | 1,169 |

Later runs on a VM were cheaper in every process, so the workers' gain is somewhere between 5 and 30%.
