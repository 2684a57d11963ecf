# F11: RESUME AFTER GAP ignores a partition without remaining rows

- State: fixed
- Test: `GapEndTest.resumesAboveAPartitionWithoutRemainingRecords`
- Found by: the independent test of storage

955 of 2,508 rows after the gap were missing. `SourceLoss.boundLostNanos` fell back to the current time only if no damaged partition had a row.
It now bounds each damaged partition on its own.

The gap now ends in the future (K14), so the script would compare an empty interval. A copy that waits for the gap's end passes: 599 rows, all equal.

That copy no longer isolates the bug, because its 10 s of lost records lie within the default `'max-future-skew'`. The test loses 100 s, and fails when the old rule is put back.
A copy with `LogAppendTime` and a skew of 1 s passes too: 1,061 rows, all equal.
