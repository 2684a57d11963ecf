# F33: A time bound in a zone or with an optional parameter runs as a preview

- State: fixed
- Test: `CompleteAnswersTest.derivesARangeFromAnIndirectBound`
- Found by: the independent test of readers

`TimeAnalysis` gave no bound for what it did not understand, and no bound meant a preview of the newest records.

It now evaluates constant operands, and understands `CASE`, `COALESCE`, `TRY_CAST` and `FROM_UTC_TIMESTAMP`. For a zone it uses the offsets
near each end of the range, because the widest offsets would make a recent range not final.

No analysis covers every expression, so `TimeConditions` refuses a preview whose filters or join conditions depend on an event time in any
other way (`refusesToPreviewATimeConditionWithoutARange`). It exempts a test for NULL, and the order or difference of two times of the streams.

Cost: a preview with `HOUR(ts) BETWEEN 9 AND 16` needs a bound as well.

The script passes after the fix: 1,001 rows for both conditions.
