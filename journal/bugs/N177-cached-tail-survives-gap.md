# N177: After a truncation, 'latest' includes rows from before its statement

- State: fixed
- Test: `SourceGapTest.startsAtLatestWithoutTheScanOfTruncatedRecords`
- Found by: reading the code

**Symptom.** After `RESUME AFTER GAP`, a query that joined a lagging dataflow at `'latest'` had results for the backlog.

**Cause.** A coordinator continues its last scan of a topic's tail. It kept that scan across the gap, and so scanned nothing until the partitions had reached their old ends.
The time of a reference change uses the same scan.

**Fix.** A scan is continued only while a dataflow that existed at its end still reads the table without an error.

**Cost.** Each reference change scans the tails of its failed streams again.
