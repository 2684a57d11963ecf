# N69: RESUME AFTER GAP takes a deletion for an expiry, and ends the gap too early

- State: fixed
- Test: `GapEndTest.resumesAboveDeletedRecordsThatPrecedeABackfillAcrossTheRetention`
- Found by: the independent test of the fixes of retention

A partition was cleared and reloaded with a backfill that spans `retention.ms`. The attempt at [K14b](K14b-gap-skips-create-time-backlog.md) ended the gap 10.6 s before the last lost record, and
694 of 961 totals were wrong. That attempt is removed. A check of the checkpoint's watermark would only have narrowed the case.

The test replaced that attempt's, which also required a row of the backlog. That one is now the expected failure of K14b.
