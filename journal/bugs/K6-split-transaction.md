# K6: The repair of a split transaction expires after a day, and a paused fencer can hide the split

- State: partly fixed
- Test: `TransactionSafetyTest.completesASplitTransactionWhoseProducerHasExpired`, `completesATransactionThatIsSplitWhileTheFencerIsPaused`, `completesASplitTransactionWhoseIdHasExpired`, `reportsASplitTransactionWhoseResultsHaveExpired`, `reportsExpiredResultsToEachFencer`, `reportsExpiredResultsAgainAfterARepairOfOtherTopics`, `QueryFailureTest.failsOnlyTheQueryWhoseSplitTransactionCannotBeRepaired`, `keepsThePositionsThatNameAWriterUntilANewLeaderHasFencedIt`; expected failure `TransactionSafetyTest.completesASplitTransactionWhoseResultsHaveExpired`
- Found by: the project's own record

Both cases lost committed rows on a real broker, with both transaction versions. [kafka-safety.md](../kafka-safety.md) describes the repair.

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

**An expired transactional ID.** After `transactional.id.expiration.ms`, nothing at the coordinator relates the ID to its producer. No format had to change: a position record names its
generation and task, and its batch has the producer ID. The fencer looks that up, and commits the copies under the ID's new producer. The ID stays marked until then, and a partition
in which the new producer has committed needs no copy, so the repair can be repeated. A new leader no longer truncates the position topic before each inherited generation runs or is fenced.
The cost is one more read of the position topic for an unknown ID. The test uses an ID that Kafka has never seen, for which it answers alike.
On real processes, a recovery after a 30 s stop with an expiry of 25 s gave the right rows; that run had no split transaction.

**Expired results.** The fencer reports a topic if a changed coordinator has aborted the last transaction, and retention may have removed that transaction's records from the topic. Its query fails with
that reason, and `RESUME` accepts the risk. The transaction may well have been whole: that cannot be known any more.
A leader that failed before the activation used to lose that report. The fencer now leaves the ID aborted or unchecked, so each later one reports the topic again.

**Open.** No repair of that case exists. If the position is aborted and the result segment is deleted, Kafka holds the same bytes whether or not a consumer has read the rows as committed,
so writing them again and omitting them are each wrong in one of the two histories. Rows whose position is committed could be computed again, which was not built (expected failure
`completesASplitTransactionWhoseResultsHaveExpired`). The report is only an error in the log for a side output with a retention.
