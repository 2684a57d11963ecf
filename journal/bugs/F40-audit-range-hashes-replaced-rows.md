# F40: The hash of a time range includes all rows of a replaced definition

- State: fixed
- Test: `AuditTest.keepsTheHashOfAFinalRangeAfterAReplacement`
- Found by: the independent test of the operator's tools

399 rows became 3,545. Every row was decoded with the newest columns, and one that could not be decoded was in every range.

`ResultTimes` now finds the versions that decode a record and encode it to the same bytes again. That alone is not enough: Avro rows of
`(id, ts)` and `(ts, id)` fit both. Among several versions, the newest that has the decoded time in its own output is taken. If none has, and they
disagree, the time is unknown. A row without a known time is in no range, and a warning counts such rows.

The choice could be wrong if an old Avro row's integer, read as a timestamp, lies in a later version's output. Only stored offsets of each switch would exclude that.

The script that showed the bug passes after the fix.
