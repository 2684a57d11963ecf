# N185: Waiting records expire while the archiving node cannot reach their source

- State: partly fixed
- Test: `RetentionTest.keepsTheRecordsThatExpireWhileTheLeaseHolderCannotReachTheSource`, `keepsTheRecordsOfAStreamWhileNoCoordinatorRunsAndNoWorkerReachesAnother`; expected failure `keepsTheRecordsThatExpireWhileOnlyTheLeaderCannotReachTheSource`
- Found by: reading the code

**Symptom.** No coordinator ran, and the worker with the archiver's lease could not reach a source on another Kafka cluster. A second worker could, but copied nothing. The query later failed for its expired records.

**Cause.** The lease is in the home cluster, so its renewals say nothing about a source.

**Fix.** A holder that gets no description of a source for 5 s renews only every 9 s, so another worker takes the lease. Until it is fenced, it copies the other sources. The first test failed before.
On real processes, a holder that could not resolve the source's host lost its lease after 15 s, and all 5,454 rows were equal. Before the fix it kept the lease, and 5,062 of 5,279 rows were missing.

**Cost.** While no coordinator runs and no worker reaches a source, the lease keeps moving among the workers, and each new holder waits 3 s before it copies. The second test shows that another stream with 30 s of retention loses nothing then.

**Open.** The same holds for a leader that alone cannot reach a source, and for a node that reaches only some brokers of it. The query then fails with an error if its records wait for longer than the retention
and its tasks restart, or have not read them. Neither fix was built: a leader that resigns would interrupt every table during any outage of a remote cluster, and a worker that copies beside the leader would fence the leader's writer of a shared archive.
