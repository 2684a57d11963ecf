# F14: Commands on a stopped cluster reach another one on the same ports

- State: fixed
- Test: `ClusterOwnershipTest.refusesStoppedClusterWhosePortsAnotherUses`
- Found by: the independent test of the operator's tools

`sql --data-dir A` purged a query of cluster B, because commands took the addresses from `cluster.json` without asking whether A's
nodes ran.

`LocalCluster.requireSqlUrl` and `requireKafka` return only the addresses of nodes that run from this directory and have bound
their ports. `sql`, `apply`, `generate`, `verify`, `audit`, `reference` and `bench` use them.

A related case: `cluster start` started its brokers before it found that another cluster's coordinator or worker held a port, and
those nodes could connect to the new broker meanwhile. It now checks all ports first
(`LocalClusterTest.startsNoBrokerWhileAnotherPortIsInUse`). F14a covers a node that reaches such a broker anyway.

The reproduction script passes after the fix, unchanged.
