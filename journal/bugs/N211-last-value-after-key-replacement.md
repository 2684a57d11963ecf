# N211: `LAST_VALUE` over committed results is stale after a replacement has changed the result key

- State: fixed
- Test: `CompleteAnswersTest.returnsTheLastValueOnlyIfAllDefinitionsHaveOneResultKey`, `refusesTheLastValueIfTheKeyChangesDirectlyAfterAGap`, `refusesTheLastValueIfAGapInterruptsARebuildWithAnotherKey`, `ignoresTheColumnsOfAReplacementThatAGapEndedBeforeItsOutput`
- Found by: the independent test of clients

The check of N135 saw only the current definition, although the topic has the rows of earlier ones, in the partitions of their keys.
All definitions with output must now have the same routing, and the same key in terms of the grouped columns. Otherwise the statement fails with `0A000`.
The version that continues after a gap stands for the removed one, even if it was replaced before its first output. The first fix missed that, as the test of the client fixes found.
The second missed a gap that interrupts a rebuild, as the next test found: the successor copies the replacement, but stood for the old definition. The gap now also lists that replacement, with an empty output interval.
A further test found that its columns then made a `SELECT` of Avro results fail needlessly, so readers now ignore them.

Cost: it also fails once the earlier rows have expired. `RESUME AFTER GAP` discards the keys of replaced definitions, so it fails after a replacement or a `RESUME` and a gap even if the key is the same. `ARG_MAX(x, time)` works in all cases.
