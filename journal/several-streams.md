# Several streams in one dataflow

A dataflow read one stream. Its checkpoints, positions, marks and archive were keyed by a partition number, and all of them are stored data that
must stay readable. Joins and unions need several streams under one sequencer, with every feature of a query's lifecycle.

## Which queries share a dataflow

| Option | Decoding | Problem |
| --- | --- | --- |
| One dataflow for all streams that queries connect | Each stream once | A step ends at the lowest watermark, so a pause of the quotes stops the 300 queries on trades. The first join would also have to merge two running dataflows. |
| A dataflow per stream, which sends rows to a join's dataflow | Each stream once | Two sequencers and two checkpoint histories. The rows of the stream that is ahead must wait somewhere other than Kafka, or stall their own dataflow. |
| **A dataflow per set of streams** | Once per set | A stream that is also read alone is decoded twice. |

Only the third was built. In the target workload the large stream, the quotes, is read by joins alone, so the repeated work is the tenth of the
records that are trades.

## Addressing partitions

A field `table` in `SourcePoint`, and maps keyed by table and partition, would have changed five stored types and the archive's binary layout.
Instead the integer became a **partition ID**, `index << 16 | partition`, with the streams sorted by name. For one stream that is the partition, so old data
needs no migration, and the sink, the checkpoints, the position log and recovery did not change at all. The cost is that the compiler cannot tell
an ID from a partition. `DataflowInput` is the only class that converts them, and the simulation reads its main stream as the first, the middle and the last input.

## Steps

A position is an event time and a sequence. With two streams, the order of rows within one time depends on the query: `a UNION ALL b` and
`b UNION ALL a` can share a dataflow, and an `ASOF JOIN` with `>=` needs all right rows of a time first. No single order of sequences serves them all, so
such a dataflow ends steps only between event times. A timestamp with millions of rows is then one step. Readers spill those rows, but the exchange holds
them in memory. `RANGE` frames already have that limit.

## Side outputs

The ranges of offsets whose late records a dataflow commits were fixed at its creation. That was enough while all dataflows of a stream stalled
together, and the primary could be kept for the others. A join that came first now owns the late trades, stops reading them when the quotes pause, and can be dropped
while a query on trades is hours ahead.

| Option | Why not |
| --- | --- |
| A dataflow per stream only for side outputs | Decodes 2 million quotes a second twice, always |
| Keep the owner running without queries | The same cost, and it keeps both tables from being dropped |
| Hand over to the dataflow with the fewest streams | Neither of {a, b} and {a, c} is always ahead of the other |
| The successor reads the owner's backlog again | Stalls live queries for that long, and fails them if retention has removed it |
| **A short-lived dataflow reads the backlog** | Chosen |

A dataflow whose start time is infinite already drops every row and never waits for a watermark, so the pass needed no change in the tasks. Ownership became a set of
ranges per partition, because a dataflow can lose and regain it. Future offsets move under the hold of the readers that `ADVANCE WATERMARK` uses.

## What the simulation found

Negative seeds have three streams, pause whole streams for up to 12 s, and run every query over unions and joins too. The other seeds draw what they drew before.

| Seeds | Failed | Cause |
| --- | ---: | --- |
| -40 to -1 | 4 | `'latest'` records no arrival bound while another dataflow reads the stream, and its scan skipped records from a fast clock. The new start point then made them count as accepted, and two dataflows disagreed about the watermark. This was possible before, but only after a failed primary had been removed. The start point now precedes the first undecided record. |
| -340 to -41 | 2 | A pass started where its owner had stalled, which retention had passed. The design had dismissed that as rare. It is what happens when a query is dropped after a quiet weekend. A pass now reads its owner's archive, which is kept until it ends. |
| -500 to -321 | 1 | The verifier was wrong. It required late records from the first start of any query, also between the end of a stream's only query and the start of the next, where nothing reads. It now requires a record that some query must have passed. |

Reading the code again found one more: a primary without queries was kept for its catch-up dataflow only because it owned side outputs. Once another set could own them,
the catch-up dataflow would have had nothing to merge into.

## Real processes

Both runs were on a shared machine with a load average of 20 to 50, so they say nothing about speed.

| Run | Result |
| --- | --- |
| An `ASOF JOIN`, a union and a filter over 100,000 and 3,000 records/s for 50 s, with a 15 s pause of the smaller stream and a worker kill | `verify` matched 413,306 rows and 620 late records, a key sample matched, and `audit` passed |
| The fault test with `kill-worker`, `pause-second-stream` and `kill-worker-then-leader`, without the latency check | All checks passed, on 638,135 rows of 16 queries |

## The verifier

Queries are grouped by their streams, and one scan merges those by watermark. A late record of a stream that is ahead may stay unread, so it is required only
if the watermark before it is at most the common one.

A key sample used to skip source rows only below a single keyed node. It now follows the result key down through joins, unions, frames and windows, so a sample of
an `ASOF JOIN` by symbol does not decode or sort the other symbols' quotes.

## Rules in release 0.4.0

One dataflow commits the late or rejected record of an offset, however many read it. That is the first dataflow to read the stream.

If it falls 3 s behind another dataflow that reads the same offsets, or fails or is removed, a **side-output pass** reads the offsets that
it has left, and the most advanced dataflow takes all later ones. So a stalled join delays the late records of other queries by a few seconds, once.

A pass also reads a backlog that the dataflow leaves in Kafka because it waits for a silent or delayed input, on one stream or several. It begins within 10 s and
runs until that wait ends, so those records are read twice. No pass begins under a [quota](../docs/kafka.md#quotas), and the side outputs of such a backlog then wait with it.

A pass is a dataflow without queries, which `SHOW WATERMARKS` and `SHOW TASKS` list until it has finished.

A pass reads expired records from its predecessor's archive. If they are not there either, a new pass continues at each partition's
first retained offset, without the watermark of the lost records. `DESCRIBE` of the table and `bullpen audit` then list a gap with its cause.
