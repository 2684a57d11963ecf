# K17a: An evaluation error removes its row from a preview or a time range with only a notice

- State: fixed
- Test: `CompleteAnswersTest.failsIfAnEvaluationErrorWouldRemoveARow`
- Found by: the independent test of readers, by reading the code

Previews and time ranges run the operators of a standing query, which omit a row with an error. Drivers hide the notice, so a sum was silently too low. Both now fail, as a `SELECT` of stored rows does,
and name the record. `EXPLAIN RESULT` and `COMPARE QUERY` describe a standing query's results, so they keep the notice.

Failing at every error would refuse valid ranges: the frames of the rows that only give history are partial, and can divide by zero. `TimeAnalysis.restrictInputTimes` keeps those rows from later
operators (`ignoresEvaluationErrorsOutsideTheRange`).

Four tests asserted the omission. `ReadStatementsTest.previewsWithoutLateOrInvalidRecordsAndStoresNothing` and `DocumentedExamplesTest.limitsLengthOfComputedStrings` now assert the failure. `ReplayEquivalenceTest` requires it exactly if a window in the range has a
failing row. `ClientDriversTest.printsNoticesOfCopyApartFromItsData` uses the notice of the preview's start.
