# K28: A failed spill disk restarts the dataflow until the disk works

- State: partly fixed
- Test: `MemoryLimitTest.keepsWaitingRowsInMemoryWhileTheDiskFails`, `MemoryLimitTest.failsNoQueryIfWaitingRowsFitNeitherTheMemoryNorTheDisk`; expected failure `MemoryLimitTest.continuesIfWaitingRowsFitNeitherTheMemoryNorTheDisk`
- Found by: the project's own record, and the independent test of storage (L13)

Rows that wait for the watermark spill above half of a thread's share of the memory, or 256 MiB. A failed write stopped the task, even with gigabytes of the account free,
and each replay did the same. `SpilledRun` also left its partial file open, which kept the disk full until a garbage collection.

The rows now stay in memory, as pages do, and the write is tried again as they grow. The partial file is closed.

If the rows fill the account too, the task still stops, now with the cause and the remedies in `SHOW QUERIES`. That excludes the worker, so other workers take its tasks.
Without one, the dataflow restarts until the disk works, and then continues with exact output. Waiting in place was rejected, because the tasks would never move to a healthy worker.
Discarding the newest rows and reading them again would need a second read position for each partition, and was not tried.
