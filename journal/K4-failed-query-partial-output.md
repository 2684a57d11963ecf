# K4: A failed query that is dropped or replaced can leave its partitions ending at different times

- State: partly fixed
- Test: `QueryFailureTest.refusesADropUntilEveryPartitionIsComplete`
- Found by: a reading of the docs and the journal

**Symptom.** `DROP QUERY` succeeded while the topic still refused the missing rows. A replacement with empty state gave up on them if an earlier attempt
had failed, although the topic was repaired. `verify` then skipped the query.

**Cause.** The statements did not wait for the version that completes the output, and one failed attempt was final.

**Fix.** Each statement makes its own attempt, and waits for it. If it fails, a drop fails too. A statement that asks for a gap still succeeds, because the rows
cannot be written or computed, and otherwise the query could never continue. The verifier compares that query up to each partition's recorded position.

**Replaced tests.** `continuesOnlyAfterAGapIfTheOutputCannotBeCompleted` required the rows to be abandoned after the repair. It is now
`completesTheOutputBeforeAGapAfterAnEarlierAttemptHasFailed`, which requires them. `completesEveryPartitionOfAFailedQueryThatIsDropped` repeats its statement as a session does.

**Open.** If the topic begins to refuse rows after a running query's drop is acknowledged, the partitions end at their own last commits
(`completesEveryPartitionOfADroppedQueryThatFails`). That needs a drop which stays in the catalog until a retry succeeds; there was no time to try it.
`verify` still skips a query whose abandoned interval spans a replacement.

**Cost.** The drop of a failed query takes a few seconds. One more stored component, `QueryFailure.reported`.
