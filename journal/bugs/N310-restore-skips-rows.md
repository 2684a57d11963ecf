# N310: A restored backup lacks rows of a failed or isolated query

- State: fixed
- Test: `BackupTest.writesAllRowsOfAFailedQueryFromTheCheckpointOn`, `continuesQueriesThatWereChangingDuringTheBackup`
- Found by: the promise audit before 0.4.0, on real processes

A `QueryFailure` has the positions up to which the query had committed, and the version that resumes skips those rows. A restore kept them although the topic was new, which lost up to a checkpoint interval of rows.
It now resets the positions for an empty topic.

The earlier tests took backups only of settled queries. The audit's test takes one amid random replacements and resumptions, and its first 200 seeds showed two more faults of that kind:

- N310a: a version that was suspended after the checkpoint had yet to save its state. No file of the backup created its topic, so the restored dataflow failed at that cut for ever.
- N310b: a merging query's state enters at the merge, which lies after its new dataflow's checkpoint. Its rows were complete from the merge on, but `restore` printed, and `verify` used, the earlier time.

With the three fixes, 300 seeds pass.

N312: the late and rejected records from before the backup are gone with their topics, and `verify` required them. `restore` now records that gap with its offsets, and `DESCRIBE` shows it.
N314: that gap must also cover the records that a merged or removed dataflow wrote beyond the checkpoints, because no restored one writes them again.
