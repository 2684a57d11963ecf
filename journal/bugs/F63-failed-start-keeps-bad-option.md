# F63: A refused option of `cluster start` is stored

- State: fixed
- Test: `LocalClusterTest.storesNoOptionOfFailedFirstStart`
- Found by: the independent test of the operator's tools

After `cluster start --credentials MISSING`, `start` and `status` kept failing. The topology is written before the nodes start, so
that `stop` can find them, and was never restored.

A failed or interrupted start now restores the earlier topology once its nodes have exited
(`ClusterOwnershipTest.keepsEarlierOptionsAfterFailedStart`). A failed first start leaves the defaults, and the size of a Kafka
quorum that it has created. `--no-credentials` repairs a directory in which the earlier release, or a start that got SIGKILL, has
stored the option.

The reproduction script passes after the fix, unchanged.
