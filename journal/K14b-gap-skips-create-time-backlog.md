# K14b: RESUME AFTER GAP skips the retained backlog of a CreateTime topic

- State: fixed
- Test: `GapEndTest.resumesWithinTheBacklogOfACreateTimeTopicAfterExpiry`
- Found by: the independent test of the fixes of gaps and the archive

The fix of [K14](K14-gap-end-is-an-estimate.md) counted from the current time, because a producer's timestamp says nothing about its predecessors.

Kafka's retention does: it deletes by age only records whose timestamps are beyond `retention.ms`. If a damaged partition begins with such a record and has no size limit, the gap now ends
`'max-future-skew'` after the first 100 records within the retention. The test failed before. On real processes with 30 s of retention and a skew of 2 s, 26 s of backlog got the right results.

Kafka does not say why it deleted. The rule errs only if newer records were deleted in another way, and a backfill follows them that spans the retention's limit. A backfill that is wholly older is
skipped (`resumesAboveDeletedRecordsThatPrecedeABurstBeyondTheRetention`).

After any other loss, no earlier end is safe. The remaining log is the same whether the lost records preceded it in time, or were current and all of it was late. Likewise for a feed of past times, a lost
record can have any time up to its arrival. A new query with a `'start'` reads those records.
