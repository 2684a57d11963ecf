# N99: `verify` fails after the topic of a failed or suspended query is deleted

- State: fixed
- Test: `QueryFailureTest.recordsATopicDeletionAfterTheFailure`, `QuerySuspensionTest.recordsATopicDeletionDuringTheSuspension`
- Found by: the independent test of the commit fixes

**Symptom.** After such a deletion and `RESUME`, `verify` expected the rows of the deleted topic in the new one, and exited with 1.

**Cause.** Only a running writer noticed a deletion. `RESUME` and a replacement created the topic again without setting `QueryFailure.topicDeleted`,
on which `verify`, the warning of `audit`, the offsets of gaps and the completion of partial output depend.

**Fix.** `OutputTopics` records the deletion before it creates the topic. It marks the failure, or adds one without partial output for a query that a limit had suspended.

**Cost.** One more catalog write in such a statement.

[N176](N176-result-topic-created-again.md) covers a topic that another client creates again before the statement.
