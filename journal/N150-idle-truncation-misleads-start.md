# N150: A query omits rows if its source was truncated while the table had no query

- State: partly fixed
- Test: `IdleTableTruncationTest.readsTheRecordsThatReplaceTruncatedOnes`, `readsTheRecordsOfARestoredAndRefilledSource`, `reportsALateRecordAtATruncatedOffset`; expected failure `reportsALateRecordAtAnOffsetThatARestoredBrokerUsesAgain`
- Found by: reading the code, in the independent test of the storage fixes

**Symptom.** A query with a `'start'` time and a time range each had 200 of 300 retained rows, and no error, on real processes of release 0.2.0.

**Cause.** Only a dataflow stored the leader epoch that reveals a truncation. Its marks outlived it, and then named offsets among newer records.

**Fix.** A removed dataflow leaves its read positions in the stream. A table's next first query probes them, and cuts the stream's history as
[N83](N83-gap-erases-stream-history.md) does. It also removes the marks of all retained records. A time range on a table without queries ignores the same marks.

**Cost.** An optional field in format 3, and one probe for each such statement. Dataflows that an earlier release removed have left no positions.
After a truncation, a `'start'` time replays from the first retained offset.

**Open.** A restored broker repeats its epochs ([N87](N87-restored-source-undetected.md)), so nothing shows where the new records begin. The side outputs and arrival bounds of the
reused offsets then stay recorded. Removing them all would report earlier late records twice. No fix was attempted.

**Tests.** If a removed dataflow leaves no read positions, the three tests of the fix fail: two with 189 of 300 rows, and one with one of two late records.
`keepsTheMarksWithoutATruncation` is their control, and fails if every probe counts as a truncation.
