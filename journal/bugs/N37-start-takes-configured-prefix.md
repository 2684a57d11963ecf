# N37: `cluster start --data-dir` joins the cluster of a configured prefix

- State: fixed
- Test: `ConfiguredDefaultsTest.keepsTheStoredPrefixOfAnExplicitDataDirectory`
- Found by: the independent test of the fixes of tools and membership

Two clusters shared one Kafka. Restarting one in a shell with the other's `BULLPEN_PREFIX` made its nodes join the other, where a `PURGE` deleted results. N18's fix had
hidden only the configured `kafka`. The prefix selects a cluster as much, and is now hidden too.

The test failed before the change, and the reproduction passes on real processes after it.
