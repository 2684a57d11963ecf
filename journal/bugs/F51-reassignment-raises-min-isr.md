# F51: A start during a reassignment sets `min.insync.replicas=3`

- State: fixed
- Test: `TopicCorrectionTest.keepsMinimumOfInSyncReplicasDuringReassignment`
- Found by: the independent test of storage

One broker's failure then stopped all output. `TopicCorrector` took the union of the old and new replicas for the replication
factor.

More than three replicas now count only if all are in sync, which ends a reassignment. The coordinator corrects again once the
topic has settled. `CREATE TABLE` gave the same wrong advice, and uses the same count. Listing the reassignments was rejected: it
needs a cluster permission, and races with a broker's metadata.

The repair: a value that tolerates no failure is lowered to a majority, or to the brokers' default if that is higher, also while a
broker is down (`lowersMinimumThatToleratesNoFailure`). An operator's own setting on such a topic looks the same, and is lowered
too.

The reproduction script passes after the fix, unchanged.
