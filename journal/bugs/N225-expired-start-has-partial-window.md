# N225: A query whose 'start' precedes removed records publishes a partial window

- State: fixed
- Test: `QueryStartTest.refusesAStartTimeWhoseRecordsHaveExpired`, `refusesAnExpiredStartTimeAfterTheCheckpointOfAnEarliestQuery`, `refusesAnExpiredStartTimeIfManyRecordsPrecedeTheFirstRetainedRow`
- Found by: the independent test of the core

**Symptom.** Kafka had removed the first 45 s after the `'start'` time. The first one-minute window counted 15 of 60 rows, without a notice.

**Cause.** A creation began at the oldest retained offset and kept its start time. Only time ranges and rebuilds checked that their records were retained.

**Fix.** In each partition whose mark is no longer retained, `ExpiredStartCheck` reads the first row. No removed row exceeds it by more than the lateness. If that
reaches the start time, the statement fails with `55000` and names the first time that it accepts.

The start of an `'earliest'` query does not count as a mark here, nor does a point without a watermark, because they can follow removed rows.

**Cost.** One fetch in such a statement. A start time before the first retained row of a partition is refused even if the partition was only idle; `'earliest'` reads the same rows.

**Limits.** Kafka keeps no time of removed records. A partition without a row in its first 111,100 retained offsets, or whose first one is late, therefore gives no bound and is accepted.
A query that joins a dataflow which has yet to pass its start time reads what that dataflow reads.
