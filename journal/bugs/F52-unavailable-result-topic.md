# F52: One query's unavailable result topic stalls the table's other queries

- State: partly fixed
- Test: `BrokerFailureTest.fencesWritersWhoseMarkersAwaitTheReplicasOfOneTopic`, `QueryFailureTest.failsOnlyTheQueryWhoseTopicLacksReplicas`
- Found by: the independent test of storage

**Symptom.** With `min.insync.replicas=3` on one result topic and a killed broker, no query of the table committed, and the leader kept losing its term.

**Cause.** Kafka cannot write a marker to that topic, so the transaction never ends, and the fencer waited for its end. Nothing named the topic.

**Fix.** After 10 s the fencer accepts a decided transaction if it is not split, and open only in topics with fewer running replicas than they need.
It returns those topics, and their queries fail. A standby does not take over then, because a query fails at the checkpoint.

An abort has already changed the writer's epoch. A stalled commit has not, and Kafka refuses to. `CommitFence` therefore registers a second
transactional ID as a tombstone, which a writer looks up before a commit that follows its previous one by more than 5 s.

Attributing `NOT_ENOUGH_REPLICAS` in the writer was rejected: an outage of two brokers gives it for every topic, and would fail queries that must resume by themselves.

The first attempt passed its tests and failed the script: a new leader without enough replicas reports no end offset, which the check for a split needed. That check
now omits such a partition if neither its producer state nor another partition shows a commit.

**Cost.** The other queries stall once for the writer's 60 s of retries plus 10 s. An idle writer's commit takes two more requests.

**Script.** It passes: the other query resumed 75 s after the kill. That run, and one that killed the leader of the topic, met a stalled commit. No run has met the missing end offset since its fix.

**Second fix.** The other queries [continue under new writers](../failure-isolation.md#failing-a-query-without-a-restart) after about a second, also if the partition has no leader (`TopicIsolationTest`).

**Open.** A result partition without a leader still stalls a *recovery* that must fence a transaction in it (expected failure `BrokerFailureTest.fencesAWriterWhileOneTopicHasNoLeader`). Skipping it is unsafe:
it may hold the only commit marker of a split transaction, or Kafka may omit its marker, and no later step repairs either.

**Tests.** If the fencer accepts no stalled transaction, the broker test fails with "have not all ended".
