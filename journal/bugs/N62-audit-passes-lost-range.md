# N62: `audit` passes a time range whose records are all lost

- State: fixed
- Test: `AuditTest.failsWhenAllRecordsOfTheTimeRangeAreLost`
- Found by: an independent test of the operator's tools

A regression of N20. A range ends only at a mark whose watermark has reached `--to`, which the start of a later dataflow lacks. The range was therefore widened to records after the gap, and their count hid that nothing was checked.

The audit now fails unless some audited record precedes `--to`. A record without rows counts at its watermark, or at the end of the last gap if there is none yet.
Ending the range at start marks was rejected: a removed dataflow has none, and the same widening happens without a gap, for a range before the first query.

The script that showed the bug passes after the fix.
