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
