# N170a: A transaction that hangs in a denied topic is not ended when the access returns

- State: open
- Test: expected failure `TransactionSafetyTest.reportsATransactionThatHangsInADeniedTopic`
- Found by: reading the code

If Kafka has omitted a marker in a result topic that also denies access during the recovery, the fencer cannot write that marker. Nothing fences that generation after the
next one is active, so `read_committed` consumers of the partition wait. No aborted row is committed ([N170](N170-denied-topic-loses-abort.md)).

`StalledWriterFencer` repeats a fencing only for a query that has failed for lack of replicas, and such a query resumes by itself, which a denied one must not.
A fix needs the catalog to store those writers independently of that failure. It was not built.
