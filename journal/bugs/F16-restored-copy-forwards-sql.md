# F16: A starting copy of a cluster forwards SQL to the original

- State: fixed
- Test: `ForeignClusterTest.forwardsNoConnectionFromCopyToOriginal`
- Found by: the independent test of the operator's tools

A client of the copy purged a query of the original. Until the copy's coordinator leads, its catalog names the original's leader.

A stored cluster ID cannot help, because a copy has it too. Nor does a token of the leader suffice, because a snapshot of a
running cluster has the current one. `LeaderVerifier` therefore trusts the catalog's leader only after reading a transaction that
was written after the node's start, and asks that leader for one. The original's answer never appears in the copy's log.

For another cluster that has taken the leader's address, `LeaderEntry` has the process's start time. Forwarded connections and
workers' messages name it, and any other process refuses them
(`JdbcClientTest.refusesConnectionForwardedToEarlierProcessAtItsAddress`).

The cost: a new stored component, two new node messages, and one catalog transaction before a starting worker joins or a starting
standby forwards. A statement that is waiting for its hold then begins again.

The reproduction script passes after the fix, unchanged.
