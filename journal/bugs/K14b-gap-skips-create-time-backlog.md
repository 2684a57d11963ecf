# K14b: RESUME AFTER GAP skips the retained backlog of a CreateTime topic

- State: fixed
- Test: `GapEndTest.resumesWithinTheBacklogOfACreateTimeTopicAfterExpiry`, `KafkaTimestampTest.resumesABackfillWithTheRemainingRecords`
- Found by: the independent test of the fixes of gaps and the archive

The fix of [K14](K14-gap-end-is-an-estimate.md) counts from the current time, because a producer's timestamp says nothing about its predecessors.

An attempt inferred an expiry from a partition that begins with a record beyond `retention.ms`, and ended the gap after the first records within it. That gave
[wrong totals](N69-gap-takes-deletion-for-expiry.md), because Kafka does not say why it deleted.

No earlier end is safe. The remaining log is the same whether the lost records preceded it in time, or were current and all of it was late. Likewise for a feed of past times, a lost
record can have any time up to its arrival. The gap is declared, and a new query with a `'start'` reads its retained records.

So no fix exists, and no promise is broken. The expected failure first requires complete results after the gap, and fails only for the backlog.

## With clock leads and format 4

The argument above holds only for results that combine records. A stateless query needs no lost record for its other results, so it now continues at the cut, on every kind of topic.

For the others, "no earlier end is safe" is still true, but the price was the whole of a backfill: its gap ended a minute after the current time. The gap now ends the lateness and the skew after the third remaining row
that exceeds the cut and all remaining rows before it. The three tests of late bursts and of [N69](N69-gap-takes-deletion-for-expiry.md) pass unchanged, because such rows are below the cut or share one time.

This is an assumption, and the manual says so. It fails if the remaining rows begin with an increasing run that lies above the cut, and over a minute below lost rows. A window of those lost rows is then partial.

The batch of a lagging producer is such a run: see [N232](N232-gap-end-after-long-late-run.md).
