# N48: A recent time range is refused on a CreateTime topic that has lost any record

- State: partly fixed
- Test: `ReplayStatementsTest.returnsARecentRangeAfterOldRecordsHaveExpired`, `CompleteAnswersTest.returnsARangeThatBeginsAfterTheArrivalOfTheRemovedRecords`; expected failure `ReplayStatementsTest.returnsARecentRangeAfterOldRecordsWereDeleted`
- Found by: the independent test of the fixes of readers

Without a standing query, nothing proved that a removed record was older than the range, so the fixes of F35 and K17 refused every range, even if the retained records reached hours further back.

The leader now lists the offsets of such a stream once a minute. A record that had arrived by then has no acceptable event time more than `'max-future-skew'` later. So a range that begins
that long after the table's creation, or after the leader's takeover, is answered.

**Open.** An earlier range is still refused, as in the script. No fix is possible without an assumption: a topic whose removed record lies in the range, and makes the retained ones late,
has the same retained records and offsets. That is F35. A threshold on the age of the retained records only makes it rarer, and `retention.ms` proves nothing after `DeleteRecords`.

With the samples disconnected in `RangeSeek` and `MarkRecorder`, the test fails with the refusal, and so does `RecentOffsetsTest.samplesTheOffsetsOfAStreamWithoutQueries` for lack of a sample.

## With clock leads and format 4

A range now accepts the proof that a new query's `'start'` does (`ExpiredRows`). If the first retained rows are themselves beyond `retention.ms`, the removed ones were too. That covers ordinary expiry, whenever the table was created.

The same attempt fails for the former test, which deletes one record from a topic without that retention, and for `retention.bytes`. It stays an expected failure under a new name. Its log equals that of F35, whose range must be refused.
