# K44: The simulation omits comparisons and faults that it once had

- State: fixed
- Test: `ScenarioTest`, `DroppedQueryVerifierTest`, `ExpiryDuringCreationTest`, `SideOutputComparisonTest`
- Found by: a reading of the history

Each omission had ended a false report, and removed the true ones of its case too.

| Omission | Now |
| --- | --- |
| A dropped query with a join | Compared, with the reference rows at its removal |
| A dropped query whose topic had a fault | Compared, with its recorded failures |
| A dropped query's abandoned rebuild | Restored with the end that is recorded after the drop |
| A dropped query before an added partition | Compared since 96cecca7 |
| The leader dies during the final statement | Possible again, and a quarter of the seeds aim at it. The client repeats the statement, as after a closed connection |
| Records expire during a queued statement | The scenario was wrong, so `ExpiryDuringCreationTest` replaces the case |
| `verify` trusts the stored start offsets | It also requires every side record that follows a row at or after the query's start |

Without the wait for queued statements, seeds -2042 and -518 failed. The scenario's reference reads expired records, and gave them to a query that was created later.
Against the retained records, -2042 passes, and -518 shows [K44a](K44a-late-record-after-expiry.md). The directed test has no random faults.

A first rule for `verify` used the watermark instead of the newest row. It was wrong: a heartbeat or an advance can raise one partition's watermark above a `'latest'` start.

The scenario still declares its retention after slow markers, because Kafka removes nothing by age from a topic without one. A query that never noticed the deletion of its
topic has nothing to compare. The old seeds draw other runs after any change to the engine, so they were not kept.

An independent reading found the new comparisons stricter. An expiry at 20 ms had lost its test; `ExpiryDuringCreationTest` now also covers 2 to 100 ms, and requires a failure or every retained row.
