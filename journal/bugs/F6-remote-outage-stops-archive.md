# F6: The outage of one stream's Kafka cluster stops the archive of another

- State: fixed
- Test: `RetentionTest.keepsTheRecordsOfAStreamWhileAnotherIsUnreachable`
- Found by: the independent test of connectors

While the cluster of a join's quotes was down, retention removed 8,075 of 8,739 waiting trades. One pass copied all inputs in turn, and any failure closed the writer.

Each input now has its own loop and reader. They share only the queue of commits in `ArchiveWriter`, which never calls a source. F6a is the same mistake among partitions.

The script passes: all 9,293 acknowledged trades have a result.
