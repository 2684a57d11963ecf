# F10: RESUME AFTER GAP restarts below compacted records

- State: fixed
- Test: `GapEndTest.resumesAboveTheLastCompactedRecord`
- Found by: the independent test of storage

The statement declared a gap of 0.3 s, and 27,225 of 29,511 later rows were missing. `StreamRestart` compared offsets only with the log's start,
which compaction does not move.

If compaction has failed a dataflow, `GapScanner` searches each partition backward for the last missing offset, and everything below counts as lost.
A binary search would be wrong, because distinct keys leave complete stretches. No new segment of the search begins after 512 MiB, and what it has not
reached counts as lost. An offset that is compacted later fails the new dataflow before a result depends on it (F9).

Two other mistakes in the statement were read and corrected, without a test. A mark of a query that was created after the loss could hide
the loss, so only the failed dataflows' marks count. A failed side-output pass contributed its start of `Long.MAX_VALUE` to the cut.

The gap now ends in the future (K14), so the script would compare an empty interval. A copy that waits for the gap's end passes: 599 rows, all equal.
