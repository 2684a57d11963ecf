# K9: A producer just beyond the skew makes retained records unreadable

- State: fixed
- Test: `FastClockTest.keepsRetainedRecordsReplayableBeyondTheLimitOfBounds`, `keepsTheHistoryOfAProducerJustBeyondTheSkew`, `ArrivalBoundsTest`
- Found by: reading the code

A partition kept 512 arrival bounds, and the records before the oldest count as removed for new queries, `verify` and `audit`. Running queries are not affected. A clock that was 61.5 s fast
used them up in 14 minutes, because a bound could only be extended to the current time.

Any limit between the highest admitted and the lowest rejected time gives the same outcomes. The reader now reports both for the last two bounds, and the coordinator merges them. One bound then
lasts until punctual records reach the time of its first rejection, which is at least the skew. The test's 532 records leave under 20 bounds, so by calculation 512 last over 8 hours.
A `'start'` time that needs removed bounds is refused, where it used to skip rows silently (`refusesAStartWhoseArrivalBoundsWereRemoved`). Both tests failed before.

They replace `limitsTheBoundsAndTheHistoryOfAProducerJustBeyondTheSkew`, which had the same feed and asserted the loss of history. The detail of a rejection no longer names the bound's time, which a merge changes.

Bounds are now delta-encoded in blocks of 128, under 16 bytes each, and a partition keeps 16,384. By calculation, they last 11 days at the default skew, which exceeds Kafka's default retention.
A table with more than 64 partitions shares 1,048,576, which is 16 MB in every node and snapshot. The catalog stores the offset below which bounds were evicted, and derives it for format 2.
Two tests whose feeds followed the limit keep their 532 rejected records.

A limit remains. The outcomes depend on times of arrival that the log lacks, so no bounded catalog can hold every sequence of them. These were considered and not built:

| Option | Objection |
| --- | --- |
| No limit | With a skew of 1 s, a week of this fault in 64 partitions is 39 million bounds, which exhausts every node's heap. |
| Admit such records at the limit | Punctual records become late for the running queries. |
| A limit relative to the watermark | A scan that starts without the exact watermark would reject punctual records. |
| A topic for the bounds | It would work. Readers, scans, previews and the reference would all have to load it. |

## With clock leads and format 4

The objection to admitting such records was that they make others late. With a [clock lead](../clock-leads.md) they do not, so a partition at its limit requests no further bound, and none is evicted. Eviction remains only for
transactions of format 3. The expected failure added one bound too many directly to the catalog. It now fills the limit, and sends the records through a running query.
