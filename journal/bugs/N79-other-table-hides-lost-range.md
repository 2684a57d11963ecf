# N79: Another table hides a lost time range from `audit`

- State: fixed
- Test: `AuditTest.failsForALostRangeWhenALaterTableBeginsWithARejectedRecord`
- Found by: an independent test of the checkers

A remainder of N62. A rejected record before the first watermark of a table without gaps had the lowest possible time, so it preceded every `--to`, and one such record in any table let a wholly lost range pass.

Such a record now counts at its Kafka timestamp. A range that ends in a table's gap also needs an audited record of that table itself (`AuditTest.failsForARangeInAGapAlthoughAnotherTableHasRecords`).
A range that ends before the gap was processed in full. As after retention, it passes with a warning if another table has records in it; otherwise that table could never be audited for the range again.

The script that showed the bug passes after the fix.
