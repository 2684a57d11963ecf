# F34: A burst of late records makes a preview omit rows after its start

- State: fixed
- Test: `CompleteAnswersTest.previewsEveryWindowAfterItsStartDespiteLateRecords`
- Found by: the independent test of readers

`PreviewRange` probed 32 records without a watermark, announced their time, and read from their offset. A longer probe fails for a longer burst.

The probes now only choose the start time. `RangeSeek` finds offsets for it as for a time range, from marks, checkpoints and Kafka's
timestamp index. If those are too far back the start moves later, and after eight attempts the preview fails.

Cost: without a standing query, a preview reads one `'max-future-skew'` more of a live feed, and all of a backfill. It fails if that exceeds
16,777,216 records. `ReadStatementsTest.omitsPartialWindowsWhenPreviewReachesRecordLimit` relied on a guessed offset. It now records a mark,
with unchanged assertions, and `refusesAPreviewWithoutAKnownWatermarkWithinItsRecordLimit` covers the case without one.

The script passes after the fix: 29 of 29 windows.
