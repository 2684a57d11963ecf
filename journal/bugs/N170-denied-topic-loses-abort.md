# N170: Fencing beside a topic that denies access erases an abort

- State: fixed
- Test: `TransactionSafetyTest.abortsATransactionThatHangsInATopicThatDeniedAnEarlierFencing`, `abortsATransactionThatHangsInADeniedTopicAfterARepairOfItsPredecessor`, `reportsASplitTransactionInADeniedTopicAndCompletesItLater`, `reportsNoDeniedTopicWithoutAChangeOfCoordinator`, `completesASplitTransactionInADeniedTopicAfterTheRepairOfAnotherTopic`
- Found by: reading the code

**Symptom.** An aborted transaction hangs in a topic that denies `DESCRIBE`, `READ` or `WRITE` during the fencing. On a real broker, with both transaction versions, the next fencing
committed its row. A split transaction in such a topic was neither repaired nor reported. Neither was shown on separate processes.

**Cause.** The fencer omitted the topic and still incremented the epoch, which erases the coordinator's record of the abort, as in [N160](N160-stalled-topics-fenced-separately.md).

**Fix.** After omitting a topic, the fencer leaves an aborted or unchecked ID as it is, since its writer is fenced already, and its repairs mark the ID as unchecked.
If the transaction may be split, it reports the topic as in [K6](K6-split-transaction.md), and the query fails.

**Cost.** That failure also occurs if the transaction was whole, when an abort after a change of the transaction coordinator, or of a writer's first transaction, meets a denial.

**After a repair of other topics**, a second fencing with access reported nothing and left the denied topic without its committed row: 6 of 6 cases on a real broker. It took the epoch of the first repair's
copies for that of the split transaction. Each partition now gets its aborted batches of the latest epoch that any partition has committed.

[N170a](N170a-denied-topic-stays-blocked.md) is open.
