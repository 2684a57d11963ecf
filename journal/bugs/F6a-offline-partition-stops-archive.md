# F6a: A partition without a leader stops the archive of all others

- State: fixed
- Test: `RetentionTest.keepsTheRecordsOfAPartitionWhileAnotherHasNoLeader`
- Found by: reading the code

A partition without a leader stalls the dataflow, so the records of the other partitions wait. The archive listed the offsets of the whole topic, which fails meanwhile.
It now uses `LogService.listAvailableOffsets` and `findAvailableOffsets`, which omit such partitions.

On three real brokers, with 40 s of retention and one unreplicated partition offline for 70 s, all 9,333 rows were equal after the fix. A fetch that is in flight when its partition goes offline still delays that stream's copies until it times out.
