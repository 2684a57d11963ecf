# N53: `audit` calls the records of a re-created topic accepted

- State: fixed
- Test: `AuditTest.countsNoRecordOfARecreatedSourceTopic`
- Found by: an independent test of the operator's tools

The audit applied the old topic's marks to the new topic's records, because it never compared the topic's ID with the catalog's.

It now skips such a table. That is a failure while a dataflow reads the table, and otherwise a warning, so an unused table does not fail the audit of the others.
`verify` and `reference` had the same mistake, and now fail with the cause.

A topic that was truncated and filled again keeps its ID. Its audit still has only the warning about the failed dataflow if the counts happen to agree; that was read, not run.

The script that showed the bug passes after the fix.
