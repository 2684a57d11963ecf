# N116: A highly compressed batch ends the coordinator

- State: fixed
- Test: `CompressedBatchTest`
- Found by: reading the code, for K32

A broker limits only the compressed size of a batch. A preview that reached a record of 200 MB, which zstd had stored in less than 1 MiB, ended a coordinator with 400 MiB.

A coordinator now refuses to decompress a batch to more than an eighth of its heap. On real processes, the preview fails with `54000`, and the standing query continues.
Workers have no such limit, because a large array that does not fit stops only its task.

The cost is that other reads of the leader fail at that batch too, until it has a larger heap. Its copies to the archive do not ([N130](N130-oversized-batch-stops-archive.md)). The limit is per batch, not for the sum of concurrent readers.
