# N125: A starting standby reads a checkpoint that was just deleted

- State: not a bug
- Test: none; the conclusion is from the logs and the code
- Found by: the independent test of the core

**Symptom.** The leader logged "Dataflow 188 failed", with "the records of state file 1.1.39 are no longer available".

**Cause.** The active generation deletes old state files when it commits a checkpoint, and does not wait for a standby that has yet to read them.

**Why no promise breaks.** Only the standby failed. `StandbyMonitor` uses `RestartPolicy`, which logs that line, but only removes the standby.
The next one started 4 s later and took over. A standby cannot take over while it reads, because a task reports no status
before it has its files, and a takeover needs the status of every task.

**Cost.** The move to other threads, or the second copy, comes one attempt later.

**Repeated failures.** On a loaded machine, two runs of the fault test had seven such failures, up to three in a row. Each was of a standby, which was removed.
By the code, no number of them fails a query: standbys have their own backoff, this error counts against no worker, and it is matched by a generation
number that is never reused. A move that no standby completes ends in a restart, which reads the last checkpoint after it has fenced the writers.
