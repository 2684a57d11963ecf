# N166: After a restored source, a query with a past 'start' skips retained rows

- State: fixed
- Test: `SourceGapTest.startsANewQueryAtNoMarkOfRecordsThatARestoredBrokerHasReplaced`
- Found by: the independent test of the lifecycle fixes

**Symptom.** A source broker was restored and refilled. After `RESUME AFTER GAP`, a new query that started before the refill lacked 210 of its 600 rows.

**Cause.** The fix of N83 locates a truncation by leader epoch, and a restored broker reuses its epochs. The marks of replaced records stayed, and the query began to read at one.

**Fix.** `RESUME AFTER GAP` removes the marks of all retained records after any truncation. A change of epoch proves nothing, because it can follow the refill.

**Cost.** A query that starts before the gap reads from the first retained record. Once retention has removed a part of the records before the gap, no mark gives it the watermark there, as before N83.

Arrival bounds and schema offsets are the subject of [N150](N150-idle-truncation-misleads-start.md).
