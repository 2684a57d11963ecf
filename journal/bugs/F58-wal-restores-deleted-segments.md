# F58: The write-ahead log restores deleted segments

- State: fixed
- Test: `WriteAheadRecoveryTest.restoresNoDeletedSegment`
- Found by: the independent test of storage

After SIGKILL, the log start fell from 7,990 to 1,990, or every start filled the disk. The replay created each missing segment
whose first entry was at position 0, taking its name for lost with the page cache.

A missing segment that has a successor now counts as deleted. A roll syncs the directory first, so a successor proves that the
name was durable. The format is unchanged. The cost is one directory sync per roll.

As in Kafka itself, a log start inside a segment is stored once a minute, so a crash can bring back a part of one segment.
Segments that the earlier release has already restored remain until they are deleted again.

The reproduction script passes after the fix, unchanged.
