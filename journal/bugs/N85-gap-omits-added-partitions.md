# N85: Rows above a gap are missing if the new topic has more partitions

- State: fixed
- Test: `SourceGapTest.startsWithAllPartitionsOfARecreatedTopic`
- Found by: the independent test of operations

`RESUME AFTER GAP` kept the old partition count. The new dataflow could process the backlog before the other partitions joined at its cut, which made their backlog late.
The statement now records all partitions of the new topic.
