# L13b: A table does not recover after a result topic has refused timestamps

- State: fixed
- Test: `TransactionSafetyTest.namesATopicThatRefusesTimestampsAndFencesItsWriter`
- Found by: the independent test of storage

**Symptom.** After `message.timestamp.before.max.ms=0` on one result topic, the table stayed stalled, even after the setting was reverted.

**Cause.** The topic refuses the abort marker too. Kafka's transaction coordinator throws `IllegalStateException` and never repeats the marker, so the
transaction stays in `PrepareAbort`, and the fencer waited for it forever. `INVALID_TIMESTAMP` was also attributed to no topic.

**Fix.** That error now fails the topic's query. The fencer accepts a decided transaction that is open in no partition, as for [F52](F52-unavailable-result-topic.md).
Without the fix, the test's fencing timed out.

If the setting arrives between a batch and its marker, Kafka leaves that partition blocked until the coordinator's broker restarts, and recovery waits for that.
