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
