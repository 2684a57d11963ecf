# N125: A starting standby reads a checkpoint that was just deleted

- State: fixed
- Test: `CheckpointStorageTest.keepsTheFilesOfAStandbyUntilItHasReadThem`
- Found by: the independent test of the core

**Symptom.** The leader logged "Dataflow 188 failed", with "the records of state file 1.1.39 are no longer available".

**Cause.** The active generation deleted old state files when it committed a checkpoint, and did not wait for a standby that had yet to read them.

**Cost.** Only the standby failed, so this was first closed as no bug. But on a loaded machine up to three failed in a row, and a standby that
needs longer than one checkpoint interval for its files could never start.

**Fix.** [The leader deletes files](../checkpoint-files.md#who-deletes), and keeps the start of each standby until all of its tasks report.
