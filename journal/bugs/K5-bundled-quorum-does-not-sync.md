# K5: Three bundled brokers on one machine do not sync

- State: fixed
- Test: `BrokerPropertiesTest.syncsEachWriteOfReplicatedBroker`
- Found by: the review of known limits

`BrokerProperties` ignored `sync` for a quorum, although the replicas of a local cluster share one page cache. It now sets
`log.flush.interval.messages=1` for any number of brokers. `bullpen broker` syncs by default unless every broker of its quorum has
a host of its own.

The write-ahead log is not used for a quorum: its replay requires that a segment is never truncated, and a follower's is. So the
cost is that of Kafka's own syncs, with which one broker had a worst p99 of 5.9 s for 300 queries ([commit cost](../commit-cost.md)).
The test checks the configuration; no power loss was repeated.

The fault tests and `scripts/measure-targets` now disable the sync explicitly, so their conditions are unchanged.

`bench --brokers 3` with three queries at 2,000 events/s verified its output with and without the sync. Its commit p99 was 3.8 s and
3.0 s, in one run of 12 s each on a busy machine, which is too little to quantify the cost.
