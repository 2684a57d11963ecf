# N82: A preview has filled windows that have not begun, and left rows whose join is still open

- State: fixed
- Test: `CompleteAnswersTest.returnsNoRowsThatDependOnTimesAfterTheNewestRecord`
- Found by: the independent test of clients

To emit its open windows, a preview or a range without an end advances the watermark to infinity. That also emitted a day of `GAP_FILL` windows, and the last left rows of a delayed join as unmatched.

`OpenEndLimit` now filters the results of those two operators by the time of the newest record, so that later windows do not count them either. [N148](N148-preview-join-ignores-lagging-stream.md) has the current rule.

Cost: such a statement reads its records twice, and all of them before its first row. The probes of `PreviewRange` would be cheaper, but can see only late records.

Three tests expected such rows, and were changed. `previewsTheRowsThatAJoinStillHolds` is now `previewsAnUnmatchedRowOnceTheWatermarkPassesItsInterval`, `DocumentedExamplesTest` stops the reference's watermark for
those examples, and `joinsAReferenceTableAtTheEventTimeOfItsLeftSide` has a record after the delay.
