# N160: Fencing a stalled writer one topic at a time commits aborted rows

- State: fixed
- Test: `QueryFailureTest.repairsAllTopicsOfAStalledWriterInOneFencing`, `TransactionSafetyTest.abortsATransactionThatHangsInTwoTopics`
- Found by: the independent test of the commit fixes, by reading the code

**Symptom.** Two result topics lack replicas, and Kafka drops the abort markers of one transaction in both. On a real broker, with both transaction versions, one fencing
per topic then committed the aborted row of the second topic. Two runs on separate processes did not reach that state.

**Cause.** `StalledWriterFencer` fenced once per failed query. The first fencing erases the coordinator's record of the abort, and a hanging transaction without one counts as committed.

**Fix.** One fencing covers all topics whose failures name the same writers.

**Cost.** A transaction that hangs in one of those topics can block its consumers until the others are available too.

A topic that denies access lost its abort in the same way: see [N170](N170-denied-topic-loses-abort.md).
