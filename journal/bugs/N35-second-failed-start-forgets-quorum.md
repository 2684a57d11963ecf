# N35: A second failed start does not store the size of the quorum that it created

- State: fixed
- Test: `LocalClusterTest.storesSizeOfQuorumThatSecondFailedStartCreates`
- Found by: the independent test of the fixes to the operator's tools

After two failed starts with `--brokers 3`, the corrected start was refused: "created with --brokers 1". It was a regression of F63's fix, and in
no release. The first failure stored the defaults, and `LocalCluster.restoreTopology` kept a failed start's broker count only if nothing was stored.

It now keeps that count whenever those brokers have data. A stored external Kafka cluster is restored unchanged; it has no brokers, so it
refuses no later count.

The reproduction script passes after the fix, unchanged.
