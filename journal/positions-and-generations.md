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
