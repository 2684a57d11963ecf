# N150: A query omits rows if its source was truncated while the table had no query

- State: partly fixed
- Test: `IdleTableTruncationTest.readsTheRecordsThatReplaceTruncatedOnes`, `readsTheRecordsOfARestoredAndRefilledSource`, `reportsALateRecordAtATruncatedOffset`, `reportsALateRecordAtAnOffsetThatARestoredBrokerUsesAgain`, `SourceGapTest.appliesNoArrivalBoundOfReplacedRecordsToTheRefill`, `appliesNoColumnAdditionOfReplacedRecordsToTheRefill`, `keepsTheArrivalBoundOfARecordThatSurvivesARestore`; expected failures `appliesNoArrivalBoundToARefillThatBeginsWithinIt`, `IdleTableTruncationTest.reportsALateRecordWithAnOldTimeThatBeginsARefill`
- Found by: reading the code, in the independent test of the storage fixes

**Symptom.** A query with a `'start'` time and a time range each had 200 of 300 retained rows, and no error, on real processes of release 0.2.0.

**Cause.** Only a dataflow stored the leader epoch that reveals a truncation. Its marks outlived it, and then named offsets among newer records.

**Fix.** A removed dataflow leaves its read positions in the stream. A table's next first query probes them, and cuts the stream's history as
[N83](N83-gap-erases-stream-history.md) does. It also removes the marks of all retained records. A time range on a table without queries ignores the same marks.

**Cost.** An optional field in format 3, and one probe for each such statement. Dataflows that an earlier release removed have left no positions.
After a truncation, a `'start'` time replays from the first retained offset.

**Tests.** If a removed dataflow leaves no read positions, the three tests of the fix fail: two with 189 of 300 rows, and one with one of two late records.
`keepsTheMarksWithoutATruncation` is their control, and fails if every probe counts as a truncation.

**Restored brokers** repeat their epochs ([N87](N87-restored-source-undetected.md)). The side outputs, arrival bounds and schema offsets of the replaced records then applied to the refill:
a replay lacked 3 of 1,000 rows, accepted a mistyped one, or reported no late record. `RefillSearch` now finds the first row below the last mark whose time would have raised that mark's
watermark, and so cannot be the one that was read. The history is cut there, also by `RESUME AFTER GAP`. That costs one more fetch for each halving of the partition.

**Open.** The search cannot recognize new records that precede the first such row: those that are no newer than the last mark, those above that mark, and those within an arrival bound.
A surviving late or future record can have the same offset and time, and the catalog has no checksum of it. Cutting the history below them would repeat side outputs and change outcomes
([N83](N83-gap-erases-stream-history.md)). Comparing records with their copies in the side outputs was not attempted.
