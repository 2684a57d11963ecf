# N213: A time range is called final behind a future record that a reader may still accept

- State: fixed
- Test: `CompleteAnswersTest.refusesARangeAfterAFutureRecordThatTheLeaderDoesNotBound`, `keepsTheRowsOfARangeIfTheClusterIsDownUntilAFutureRecordIsDue`, `FastClockTest.recordsADeferredBoundForAStatement`
- Found by: the independent test of the core

During an outage of all workers, a range returned 200 rows, of which the standing query later had 100. `PreviewSource` treated a future record without an arrival bound as rejected. A reader accepted it once its time was near, which made its successors late.

A range with an end now fails with `55000` at such a record, unless the partition's watermark has already passed that end. A preview or a range without an end is not final, and still skips the record.

The first attempt failed at every such record. But to keep bounds few, the leader bounds a partition's second future record only 10 s before it comes within the skew.
So a producer that is 50 minutes fast blocked the ranges of a table without a query. While the leader searches, a record that exceeds the skew by more than those 10 s therefore counts as rejected again.

What remains: if that record then gets no bound, as in K20, it is accepted, and the earlier answer had rows that are late. A fix needs the statement to record a bound, which was not attempted.

Cost: a range fails while such a record is within those 10 s and has no bound, or while the leader has heard from no other node.

## With clock leads and format 4

A range no longer assumes any bound. It first has the leader record those that it had deferred, and fails at any record that still has none. The test that expected a range behind an unbounded record now expects the refusal.

Cost: on a table without readers whose producer stays beyond the skew, each range adds a bound and waits up to 0.3 s. After 4,096 of them within the retention, such ranges fail until a query reads the table.
