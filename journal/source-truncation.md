# Detecting a truncated source

An unclean leader election, or a power loss on a broker that does not sync, removes the end of a partition. Producers
then fill the same offsets with other records. A running reader noticed, because it sends the leader epoch of its last
batch with each fetch. A new generation had only offsets. In a directed test it continued without an error, although
the records below its replay offset were no longer those that it had read.

| Option | Detects | Cost | Outcome |
| --- | --- | --- | --- |
| An epoch with each replay offset | Truncations below the checkpoint | None | Rejected. Output is committed ahead of the checkpoint, and a truncation takes the newest records. |
| A hash of the last record read | Also a restored disk that repeats an epoch | Work per record, because a cursor does not know its last one | Rejected |
| A digest of the rows below each committed position | Every change that affects a result | Work per row; cannot name the partition | Rejected |
| Every reader's position in every writer's commit | Every truncation that affects output | Partitions x tasks per step | Rejected |
| A task's own positions in its commits | All but the records read since that task's last commit | One fetch at a task's start | Chosen |

Only the last was built, and none was timed. A task without output used to commit nothing, so it now commits its position
once per checkpoint. The broker does the comparison: a fetch at the stored offset with the stored epoch reports divergence.
`BrokerFailureTest` shows that on a real broker whose segment file is cut, and `StorageFaultTest` shows the failed query.

## The records beyond the stored position

That left one case. Task A reads a record, task B commits its result, and A fails before its own next commit. If only such
records were then truncated, the result stayed committed without its input. Worse, a new record at one of those offsets was
accepted at the old watermark, and its result was skipped as already committed. A task without output has this window open for a
whole checkpoint interval.

| Option | Cost | Outcome |
| --- | --- | --- |
| A reader commits its position before each step uses it | One commit more in the latency of every result | Rejected |
| A count of released rows with each position | Little; but replacements can have the same count | Rejected |
| A reader commits its position before it uses a new leader epoch | One commit per election, and one at a dataflow's start | Chosen |

Only a new leader can replace records. If every epoch is stored before it is used, the records up to the stored epoch are all that
the output can depend on, and they must raise the partition's watermark to the committed position. A replay that meets a later epoch
below that watermark has found a truncation. One that meets it at or above that watermark has lost no record that mattered, because
any accepted record from there on lies above the committed position. `TruncationGuard` has the rule. A fetch now ends at a change
of the epoch, so the check is per fetch, not per record.

The end of the log is no evidence, because a new leader's high watermark can briefly lag. So `ADVANCE WATERMARK` on a truncated partition
that has received no record since can still hide such a truncation.

## Rules in release 0.4.0

After `RESUME AFTER GAP`:

| Part | After the statement |
| --- | --- |
| A query without state | Filters, projections, unions and joins with reference tables continue where they stopped, with every record that the source still has. |
| Start of any other | A whole second above the published results and the lost records. Those can be `'max-future-skew'` ahead of their arrival, so by default the start is 1 minute after it. With `LogAppendTime`, the first remaining record of each damaged partition bounds that arrival. With `CreateTime`, the third remaining row that is later than the published results and all remaining rows before it does, plus the lateness. If that time then jumps by over twice any earlier step, as after the batch of a lagging producer, the row after the last such jump does, within 10 minutes of event time and 4 million offsets in all. Without such a record, or after a truncation, the current time does. |
| State | Empty, as for a new query with that `'start'`. Running totals begin again, and a window that began earlier has no result. |

So a query with state omits only the windows and totals that lost records may belong to. With `CreateTime`, that assumes that this row was not itself
late by more than the skew, which only the lost records could show. With
`'max-future-skew' = 'off'`, nothing bounds the time of a lost record, and the start assumes that none was dated after both its arrival and the next remaining rows.

A truncation is detected even if the partition grows back while no worker runs, because each task stores its offsets,
their leader epochs and the checksum of the last batch with every commit and checkpoint. The checksum reveals a broker that was restored from a backup. A task also stores each new leader epoch before it uses that epoch's records. A
replay therefore notices when the truncated records were read after the last commit and a result depends on them.
