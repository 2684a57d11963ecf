# N225: A query whose 'start' precedes removed records publishes a partial window

- State: fixed
- Test: `QueryStartTest.refusesAStartTimeWhoseRecordsHaveExpired`, `refusesAnExpiredStartTimeAfterTheCheckpointOfAnEarliestQuery`, `refusesAnExpiredStartTimeIfManyRecordsPrecedeTheFirstRetainedRow`, `ExpiredStartTest`
- Found by: the independent test of the core

**Symptom.** Kafka had removed the first 45 s after the `'start'` time. The first one-minute window counted 15 of 60 rows, without a notice.

**Cause.** A creation began at the oldest retained offset and kept its start time. Only time ranges and rebuilds checked that their records were retained.

**Fix.** The first one bounded the removed rows by the first retained row. It accepted a partition without rows, a late first row, and a query that joined an `'earliest'` dataflow,
each of which then gave 150 of 600 rows. A start now needs a [proof](../expired-starts.md), and otherwise fails with `55000` and names the first time that has one.

**Cost.** One fetch in such a statement. More starts are refused: on a `CreateTime` topic without marks that `retention.ms` does not explain, all before the table's creation.

**Changed test.** `refusesAStartTimeWhoseRecordsHaveExpired` required that second 13 is accepted. An expired row can be `'max-future-skew'` later
(`ExpiredStartTest.refusesAStartThatAnExpiredRowOfAFastClockReaches`), so it now requires second 73.
