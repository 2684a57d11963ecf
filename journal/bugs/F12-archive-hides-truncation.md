# F12: The archive hides a truncation of the source

- State: fixed
- Test: `RetentionTest.replacesTheCopiesOfTruncatedRecords`
- Found by: the independent test of storage

After a truncation above the read position, a query output 1,001 truncated records instead of their replacements. The archive's summary had no leader epochs.

It now stores the epoch with each end offset. If the source has diverged, the leader discards that partition's copies and copies it again. It discards all of them, since
the start of a truncation is unknown once it has expired. The query fails if the source then lacks a needed record.

The same mistake had a second form: the archive has the replacements, and committed output depends on the truncated records. `FallbackReader` did not check expired
read positions. Before it uses a partition's copies, it now compares them with the source and with the furthest read position
(`RetentionTest.failsIfTheCopiesReplaceRecordsThatWereRead`).

The summary has a new layout, and the earlier one is still read (`ArchiveSummaryTest`). The script passes: the query runs, and 2,601 rows are equal.
