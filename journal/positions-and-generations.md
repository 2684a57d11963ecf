# Where positions and checkpoints are recorded, and who reads them

## Problem

After a failure, the next writer of each output partition must know exactly what is committed. The first design
stored one position per (query, output partition) and had each writer read its own.

## Options

The figures are arithmetic for 300 queries with about 600 outputs (result partitions and error outputs), 10 commits per
second, and 200 tasks.

| Option | Position records per second | Readers of the position topic per recovery |
| --- | --- | --- |
| Per output, read by each writer | 6,000, growing with the queries | 200 |
| Per task, resolved by the coordinator | at most 2,000, and none from a task without rows | 1 |

All outputs of a task are committed to the same step, so one record says everything. The assignment of outputs to tasks
is a function of the query and the task count. So the coordinator, after fencing, turns the per-task records into
per-output positions and stores those above the checkpoint in the record that activates the generation. A writer
that fails during its replay is behind the position that it inherited, so the resolution takes the maximum of the two.

A step without rows commits nothing. Its replay has no rows either, and nobody has observed anything that a later cut
could contradict.

## Checkpoints are not in the catalog

A catalog record every 5 s is 17,000 records a day in a topic that is never truncated. Task 0 commits the list of state
files to the compacted position topic instead. That also takes the coordinator out of checkpoints altogether.

## One way to fail

A writer could recover from a commit with an unknown outcome by reading its own position back. That would be a second
recovery path, used rarely and tested less. Every failure ends the generation instead. It costs a restore and a replay
of a few seconds where a local retry would cost less.

## Holds end by catalog version

A hold needs no ID, epoch, expiry or withdrawal message. It names the leader's catalog version, and ends when the task
sees a later one. The decision, a no-op after a failed statement, and a new leader's first record all end it. A fenced
leader's hold names an old version, so it never takes effect.

## A position topic per dataflow

All dataflows wrote to one partition, and a `read_committed` reader waits for every open transaction of a partition. So one
slow writer delayed the recovery and the takeover of all others. In the simulation, with one transaction of another dataflow
open, a dataflow was not running 5 s after its worker was killed (`RecoveryTest`, both cases). It is current by then now, and a
takeover's gap stays within 1 s (`StandbyTest`). This was not timed on processes.

| layout | finding |
| --- | --- |
| A fixed number of partitions, chosen by the dataflow's ID | Queries and dataflows share their IDs, so two dataflows collide at random |
| The same, assigned in the catalog | An upper limit on dataflows. Listing the offsets waits for the leaders of all partitions, and the repair of a split transaction reads all partitions of its first topic |
| One more partition of the checkpoint topic | Existing topics would have to grow, and the sweeper deletes records in all of its partitions |
| **A topic per dataflow** | Created beside the checkpoint topic. The fencer and the repairer are unchanged, because they take their first topic as a parameter |

**There is no migration.** A recovery needs only the records of the last active generation, because the catalog has all earlier
ones. So a generation records where it commits: `positionTopicId`, which is null in formats 1 to 3. The first recovery after an upgrade
reads the shared topic, and its generation writes to the new one.

That ID also closes an older hole. A missing topic was an error, but one that had been created again, or emptied by `DeleteRecords`
or retention, looked like a generation without commits, whose output a recovery repeats. The ID shows the first case. The second shows
without any further record: the leader deletes only after it has committed copies, so a topic that starts above 0 and has no copy has
lost records. A loss stops that dataflow alone. A loss in the shared topic before the first recovery of an upgrade is found only if the topic is missing, as before.

The saved states of suspended queries stay in the shared topic, because they outlive their dataflows. No recovery reads them.

Two things needed a list of topics. The keys of the shared topic used to show a new leader which dataflows its predecessor had
removed, and now the position topics do. And the catalog's writer commits the copies, so its fencing must cover every position topic.
A writer of their own would not be fenced with its leader, and an old leader's copy could then replace a newer one.

## Rules in release 0.4.0

All coordinators use one transactional ID, so a new leader fences the old one, and it reads the catalog to its end
before it answers. The leader renews a lease record every second, and a standby takes over when the lease topic stops
growing for 4 s, or for 1.25 s if its link to the leader has failed. A leader whose renewal has waited behind another slow commit tells the standbys so. Workers send heartbeats to the leader and report failed links. A worker that is involved in repeated failures is
excluded for a growing time. One that answers none of the leader's probes for 6 s has failed, and a leader that hears from no worker lets its lease expire.
Heartbeats also carry each worker's speed, and a [slow worker](../docs/scale.md#slow-workers) loses its tasks.
A second process with the ID of a running worker exits with an error.
