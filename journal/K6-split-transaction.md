# K6: The repair of a split transaction expires after a day, and a paused fencer can hide the split

- State: partly fixed
- Test: `TransactionSafetyTest.completesASplitTransactionWhoseProducerHasExpired`, `completesATransactionThatIsSplitWhileTheFencerIsPaused`
- Found by: the project's own record

Both cases lost committed rows on a real broker, with both transaction versions. [kafka-safety.md](kafka-safety.md) describes the repair.

**Expiry.** The repair read only the partitions for which `DescribeProducers` listed the writer, and leaders forget it after
`producer.id.expiration.ms`. Unless the fencer has just seen the transaction open, `TailFinder` now finds the partitions by their markers in the log.

**Pause.** The final `InitProducerId` erased the abort of a transaction that began after the fencer's inspection.

| option | finding |
| --- | --- |
| Make that request conditional | Kafka accepts the previous epoch as a retry, so it would neither fence the writer nor fail |
| Check the returned epoch in memory | The paused leader's successor sees a clean ID meanwhile |
| Mark the ID with a timeout of 59,998 ms, and remove the mark with a conditional request | **Chosen.** Any fencer that sees the mark reads the log |

The shortcuts for a transaction with one partition or one coordinator were keyed by producer, and so also applied to its next transaction. They now compare the start time.

**Simulation.** A change of leaders now splits the next transaction. The simulated repair, like the real one, sees only the named topics and undeleted records, and is erased by
a new writer. That tests the engine's use of the repair in random seeds; the Kafka code itself still has only directed tests.

**Cost.** One more replicated write per fenced writer. After an abort by timeout, the fencer reads the last seconds of every output partition. Neither was timed.

**Open.** After `transactional.id.expiration.ms`, a week by default, nothing relates the ID to its producer (expected failure
`TransactionSafetyTest.completesASplitTransactionWhoseIdHasExpired`). Position records would have to store the producer ID. The default retention removes the aborted rows at the same age.
