# K14b: RESUME AFTER GAP skips the retained backlog of a CreateTime topic

- State: open
- Test: expected failure `GapEndTest.resumesWithinTheBacklogOfACreateTimeTopicAfterExpiry`
- Found by: the independent test of the fixes of gaps and the archive

The fix of [K14](K14-gap-end-is-an-estimate.md) counts from the current time, because a producer's timestamp says nothing about its predecessors.

An attempt inferred an expiry from a partition that begins with a record beyond `retention.ms`, and ended the gap after the first records within it. That gave
[wrong totals](N69-gap-takes-deletion-for-expiry.md), because Kafka does not say why it deleted.

No earlier end is safe. The remaining log is the same whether the lost records preceded it in time, or were current and all of it was late. Likewise for a feed of past times, a lost
record can have any time up to its arrival. The gap is declared, and a new query with a `'start'` reads its retained records.

So no fix exists, and no promise is broken. The expected failure first requires complete results after the gap, and fails only for the backlog.
