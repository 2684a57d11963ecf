# N47: A fast stream without a standing query has no preview

- State: open
- Test: expected failure `ReadStatementsTest.previewsAStreamWithoutMarksAtTheRecordLimit`
- Found by: the independent test of the fixes of readers

F34's fix begins a preview at a point with a known watermark. Without a mark, that is `'max-future-skew'` earlier, which exceeds the limit of 16,777,216 records above about 280,000 per second.
The statement fails with `54000`, where 0.2.0 answered, though wrongly after a burst of late records. No fix has been tried.

That fix gave `ReadStatementsTest.omitsPartialWindowsWhenPreviewReachesRecordLimit` a mark, which hides this case.
