# L5: The nodes of `demo`, or of a copy, join a real cluster

- State: fixed
- Test: `ConfiguredDefaultsTest.selectsNoClusterForDemoOrBenchFromGeneralSettings`
- Found by: the independent test of the operator's tools

With `kafka` in `BULLPEN_CONFIG`, the temporary cluster of `demo` and `bench` was the real one. These commands now ignore the
general settings that select a cluster, and the nodes of a local cluster inherit no general `credentials` or `kafka-config`. With
an explicit `--kafka`, a prefix that has a catalog is refused (`ClusterOwnershipTest.temporaryClusterRefusesPrefixOfAnother`).

`ForeignClusterTest` confirmed the part that had only been read, and two more cases: a copy's worker joined the original, a copy's
leader held the original's sequencer, and a worker reported to another cluster's coordinator at its leader's address. Workers now
use the verification of F16. A leader sends holds only to addresses whose heartbeats it has received, and a worker answers only
its leader's profile requests.

[N179](N179-task-accepts-other-cluster.md) covers messages between workers.

The reproduction script passes after the fix, unchanged.
