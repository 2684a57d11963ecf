# N54: `RESUME AFTER GAP` changes the hash of a final range

- State: fixed
- Test: `AuditTest.keepsTheHashOfAFinalRangeAfterAGap`
- Found by: an independent test of the operator's tools

A range of 400 rows had none after the gap. The statement removes the earlier versions from the catalog, so `ResultTimes` decoded their rows with the newest columns.

`ResultTimes` now also reads `SourceGap.removedWriters`. These have gained the schema ID and the interval of their output, and include the versions with unchanged
columns, which a later replacement can make ambiguous. The cost is one list of columns per version in each gap of the catalog.
A gap that 0.2.0 recorded has no such list, so its earlier columns remain unknown.

The script that showed the bug passes after the fix.
