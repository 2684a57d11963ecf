# K4: A failed query that is dropped or replaced can leave its partitions ending at different times

- State: fixed
- Test: `QueryFailureTest.refusesADropUntilEveryPartitionIsComplete`, `completesEveryPartitionOfADroppedQueryThatFails`, `verifiesAQueryWhoseGapSpansReplacements`
- Found by: a reading of the docs and the journal

**Symptom.** `DROP QUERY` succeeded while the topic still refused the missing rows. A replacement with empty state gave up on them if an earlier attempt
had failed, although the topic was repaired. `verify` then skipped the query.

**Cause.** The statements did not wait for the version that completes the output, and one failed attempt was final.

**Fix.** Each statement makes its own attempt, and waits for it. If it fails, a drop fails too. A statement that asks for a gap still succeeds, because the rows
cannot be written or computed, and otherwise the query could never continue. The verifier compares that query up to each partition's recorded position.

**Replaced tests.** `continuesOnlyAfterAGapIfTheOutputCannotBeCompleted` required the rows to be abandoned after the repair. It is now
`completesTheOutputBeforeAGapAfterAnEarlierAttemptHasFailed`, which requires them. `completesEveryPartitionOfAFailedQueryThatIsDropped` repeats its statement as a session does.

**A failure after the drop.** No statement can name the query then. Making it `failed` again was rejected, because that would undo an acknowledged statement. It now saves its
state and stays in the catalog, and `DropCompleter` makes the attempts. `PURGE`, a deleted topic or lost input ends them.

**A gap that spans a replacement.** `verify` skipped such a query, because the catalog forgot the interrupted definition. The catalog now keeps it, and the verifier runs
each definition for its interval. In that case a failed attempt was not recognized as one either, so a statement that asked for a gap kept making new ones.

**Cost.** The drop of a failed query takes a few seconds. Two more stored components, `QueryFailure.reported` and `followsDrop`. A dropped query with partial output blocks `DROP TABLE` until it is complete or purged.
