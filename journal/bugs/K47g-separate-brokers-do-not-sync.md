# K47g: Bundled brokers on separate machines do not sync

- State: fixed
- Test: `BrokerCommandTest.syncsEachWriteByDefault`
- Found by: a comparison of the documents with the requirements

After [K5](K5-bundled-quorum-does-not-sync.md), a quorum synced only if its brokers shared a host. Separate hosts can lose power together too, and with it acknowledged input, results and statements.

`bullpen broker` now always syncs unless it gets `--sync false`. The test checks the configuration, for the four quorums of the removed `needsSyncUnlessReplicasHaveSeparateHosts`; no power loss was repeated.

**Cost.** The one earlier run on separate machines with this setting lost nothing in a power loss of all brokers, but had a median latency of 5.3 s with 300 queries. The published figures are without the sync.

With the earlier default, the test fails for the quorum on three separate hosts.
