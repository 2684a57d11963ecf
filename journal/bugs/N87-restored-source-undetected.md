# N87: A source broker that returns with an old disk is not detected

- State: partly fixed
- Test: `RetentionTest.failsIfARestoredBrokerHasReplacedRecordsThatWereRead`, `KafkaLogServiceTest.refusesAPositionWhoseBatchDiffersInTheSameLeaderEpoch`; expected failure `RetentionTest.failsIfTheReplacedRecordsOfARestoredBrokerHaveExpired`
- Found by: the independent test of operations

A source was restored and refilled while the worker was down. The query stayed `running`, and 540 of 1,018 later records had no result. Truncation was detected only by offset and
leader epoch, and a restored broker uses the same epochs again.

A `ReadPosition` now also has the size and the CRC of its last batch. A reader fetches and compares that batch for each probe, and after each new connection. That is the cost: one more
fetch at a recovery or a reconnection, and one number per partition in each commit. A service that rewrites stored batches would look truncated; only Apache Kafka was tested.

Without that batch, the epoch remains the only evidence: if it has expired, if it was read from the archive, which keeps records and not batches, or if an earlier release stored the position.
The same holds for the records that a failed task read after its last commit. Checksums in the archive were not built.

The script passed its one run after the fix: the query failed, and named the offset.

Both tests fail without the comparison in `PartitionFetch.checkLastBatch`: the query stays `running`, and the probe of the replaced batch succeeds.
