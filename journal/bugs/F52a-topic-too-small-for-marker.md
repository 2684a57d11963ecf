# F52a: A result topic that is too small for a marker stalls its table

- State: open
- Test: expected failure `BrokerRestrictionTest.fencesAWriterWhoseTopicIsTooSmallForAMarker`
- Found by: the run of N109 on real processes

If a result topic gets `max.message.bytes=10` while a transaction has rows in it, Kafka's transaction coordinator fails on the marker and never ends the transaction. The fencer accepts an unfinished transaction
only in a topic that [lacks replicas](F52-unavailable-result-topic.md), so no query of the table commits, and the leader loses its term after 60 s. No fix was tried.
