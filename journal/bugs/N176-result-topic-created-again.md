# N176: `verify` fails after another client has created a deleted result topic again

- State: fixed
- Test: `QueryFailureTest.recordsTheDeletionOfATopicThatAnotherClientHasCreatedAgain`, `recordsNoDeletionOfATopicThatNeverHadARow`, `QuerySuspensionTest.recordsTheDeletionOfATopicThatAnotherClientHasCreatedAgain`, `QueryFailureTest.writesEachRowOnceIfATopicIsCreatedAgainWhileNoWorkerRuns`
- Found by: reading the code

**Symptom.** After `RESUME` or a replacement, `verify` expected the deleted rows in the new topic. The old and the new topic together had each result once.

**Cause.** [N99](N99-verify-misses-deletion-after-failure.md) recorded a deletion only if the topic was missing. The warning of `audit` depends on that record too.

**Fix.** The statement also records it if every partition ends at offset 0, although the query has committed rows since the last recorded deletion. No format changes.

**Cost.** One listing of offsets in such a statement.

**Not covered.** A new topic to which another client has written, or that was created while no worker ran and no query failed. Both break the assumptions in the guarantees, and `verify` reports the missing rows.
In the simulation, with and without a foreign record, the old and the new topic together have each row once. So no result is wrong, and the report is of rows that the user deleted.
An independent test showed the same once for a topic that was replaced under a running query, which never failed.

In 1 of 20 deletions under load, the deleted log held 10 rows of a transaction that then committed. `RESUME` counts them as written, like the topic's other rows.
