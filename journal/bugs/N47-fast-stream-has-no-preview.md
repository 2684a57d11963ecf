# N47: A fast stream without a standing query has no preview

- State: fixed
- Test: `ReadStatementsTest.previewsAStreamWithoutMarksAtTheRecordLimit`
- Found by: the independent test of the fixes of readers

F34's fix begins a preview at a point with a known watermark. Without a mark, that is `'max-future-skew'` earlier, which exceeded the limit of 16,777,216 records above about 280,000 per second.
The statement failed with `54000`, where 0.2.0 answered, though wrongly after a burst of late records.

That limit now applies to the previewed span. If no known watermark lies within it, the preview reads up to 16 times as many records, and keeps only their watermarks.
Starting at the probed offsets would be quicker, but would bring F34 back.

Cost: such a preview decodes a minute of the feed on one thread before its first row. It still fails above 268,435,456 records, which is 4.4 million per second or a backfill of that size.

`CompleteAnswersTest.refusesAPreviewWithoutAKnownWatermarkWithinItsRecordLimit` passes a 16th of its limit, with an unchanged assertion.

The script passes after the fix: 10 rows of 17 million records after 8.6 s, on a loaded machine.
