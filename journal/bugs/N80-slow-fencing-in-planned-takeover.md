# N80: Fencing can stall a planned takeover for 6 s

- State: fixed
- Test: `TransactionSafetyTest.readsNoResultPartitionOfAWriterThatContinuesDuringTheFencing`, `completesATransactionThatIsSplitBetweenTopicsDuringTheFencing`
- Found by: the fault test

**Symptom.** Seed 7102 had 6,383 ms between faults, when a worker returned through a standby. Fencing the writers of 300 queries took 5,656 ms, with only four retries.

**Cause.** In a planned takeover the old writers still run, so the fencer can abort a later transaction than the one that it has described. The fix of
[K6](K6-split-transaction.md) treated every such abort as arbitrarily old, and read the last 10 s of all output partitions, one after another. So did a fencer
that took over 1 s while a writer committed. The test shows both paths on a real broker; which one that seed took is not known.

**Fix.** An ID that the fencer has seen without an abort within 30 s has no expired markers, so `DescribeProducers` lists all of its partitions. If none of them has a later
coordinator epoch than the writer's last commit marker in the position topic, no transaction is split, and no other topic is read.

**What still reads result partitions.** Those of one writer: after a change of its transaction coordinator, or if the position topic has no commit of it.
All of them: if the transaction was aborted before the fencer's first request, by its timeout or by a leader that failed while fencing.

**Runs.** Seed 7102 then had at most 1,019 ms between faults, with its default order of 13 faults; the failed run's list of kinds was not recorded. Seeds 8200 to 8202 had at most 1,826 ms.
