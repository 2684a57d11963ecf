# F9: Compacted records are skipped once the topic is no longer compacted

- State: fixed
- Test: `TopicSafetyTest.failsAReplayOfCompactedRecords`
- Found by: the independent test of storage

After 8 s of `cleanup.policy=compact`, a query stayed `running` without 6,055 of 9,570 rows. At an offset without a record, `KafkaLogReader`
asked for the topic's current policy, which says nothing about its past.

`PartitionFetch.checkComplete` now fails every source fetch that skips an offset without a record or a marker. The simulated log uses the same
check. The cost: a topic that was compacted before its table existed can be read only above the compacted offsets. The archive is not consulted for compacted offsets.

The script passes: the query is `failed`, and its detail names the compaction.
