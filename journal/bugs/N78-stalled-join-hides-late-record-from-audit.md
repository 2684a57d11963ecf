# N78: A stalled join hides a missing late record from `audit`

- State: fixed
- Test: `AuditTest.requiresALateRecordThatAStalledJoinHasCommitted`
- Found by: an independent test of the checkers

`audit` counted a late record of a plain query, and passed although the late topic was empty. A side output was optional until its owner had checkpointed the offset. A stalled join that reads ahead keeps the ownership and commits side outputs, but takes no checkpoint.

The audit now also reads the source offsets that each writer commits with its side outputs, and requires every record below them. A record whose owner has not committed it is counted in the note of unaudited offsets, not in the total (`AuditTest.countsARecordAsUnauditedUntilItsSideOutputIsCommitted`).
Waiting for such a record and then failing was rejected, because the audit must also pass on a stopped engine.

The script that showed the bug passes after the fix.

The first test fails if the audit ignores the committed offsets, and the second if it counts an uncommitted record in the total.
