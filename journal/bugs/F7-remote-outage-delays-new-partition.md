# F7: The outage of another table's Kafka cluster makes a new partition's records late

- State: fixed
- Test: `SourceOutageTest.noticesANewPartitionOfAnotherTable`
- Found by: the independent test of connectors

With the cluster of an unused table down, a partition that was added to a healthy topic joined after 61 s, and 5,913 of its 6,891
punctual records were late.

`TopicMonitor` began its next round only when the lookups of all tables had ended, and a lookup on an unreachable cluster retries
for 60 s. `Scope.repeatForEach` now keeps one attempt per table, and no table waits for another. `MarkRecorder` had the same loop
and got the same change. [L4](L4-shared-queues.md) has the queues with the same fault.

The test failed before the change. On real processes the partition then joined after 2.0 s, as in the control.
