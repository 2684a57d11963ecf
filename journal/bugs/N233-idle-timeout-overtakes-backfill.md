# N233: 'idle-timeout' makes the rest of a paused backfill late

- State: fixed
- Test: `ReplayedFeedTest.makesNoRecordOfAPausedBackfillLate`, `closesALongWindowOnTimeAfterAnOutage`
- Found by: the independent test of [idle inputs](../idle-inputs.md)

A leader that had not seen the last record arrive took its Kafka timestamp for the arrival, and moved the watermark to the present. If a backfill with three-day-old timestamps paused while
the table was created, the option was set, the leader changed or the cluster restarted, all 1,200 later records were late. 0.3.0 accepted them.

Each advance of a silent stream now stores its delay behind the clock, and the next leader continues from it. Where none is stored, nothing tells a backfill from a feed that stopped three days ago.
A `CreateTime` then moves the watermark only until the pending results are final. Those are as punctual as before, and a backfill loses at most the rest of the windows that this closes.
