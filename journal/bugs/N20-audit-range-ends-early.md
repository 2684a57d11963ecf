# N20: `audit` ends before the end of a range that was read as a backlog

- State: fixed
- Test: `AuditTest.coversRecordsThatWereFetchedTogetherWithLaterOnes`
- Found by: an independent test of the operator's tools

A range ended at the first mark with a time at or above `--to`, but a mark's offsets can precede its time by a whole fetch. The end now
also needs a watermark at or above `--to`.

The last checkpoint has the same distance from its offsets. The audit now continues from them until the watermark reaches the checkpoint's time, and
compares the side outputs there; the engine has no counts for that part. A note counts the offsets that remain.

The script that showed the bug passes after the fix.
