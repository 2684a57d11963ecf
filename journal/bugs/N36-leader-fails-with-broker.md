# N36: An outage counts as idleness if the coordinator fails with the broker

- State: fixed
- Test: `IdleTimeoutTest.waitsForTheRequestTimeoutIfTheCoordinatorFailedWithTheBroker`
- Found by: the independent test of the fixes of tools and membership

With both paused, 1,501 of 3,891 punctual records were late. The fix of [K11](K11-outage-counts-as-idleness.md) waits 72 s after it sees a partition's leader change, but a new
coordinator has seen no earlier leader. It now also waits if its first description of the topic has a replica out of sync, since that may be the broker for which producers still wait.

The test failed before the change, and the reproduction passes on real processes after it.
