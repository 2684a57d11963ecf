# N22: The hash of every time range includes the rows with a NULL time

- State: fixed
- Test: `AuditTest.assignsARowToOneRangeOrNamesItIfItsTimeIsNull`
- Found by: an independent test of the operator's tools

After a `LEFT JOIN`, the hash of a final range kept changing, because a NULL in the first `TIMESTAMP` column counted as inside it.
A row's time is now its first `TIMESTAMP` that is not NULL. A row without one is in no range, and a warning counts such rows.

The script that showed the bug passes after the fix.
