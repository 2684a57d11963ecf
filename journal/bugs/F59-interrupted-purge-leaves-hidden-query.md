# F59: An interrupted purge leaves a hidden query

- State: fixed
- Test: `DataflowMergeTest.leavesNoHiddenQueryIfTheLeaderFailsDuringAPurge`
- Found by: the independent test of saved state

A purge removed one dataflow per transaction. The first took the only current version with it, and the old writer ran on without an end.

Every drop now begins with the one transaction that ends all versions. Removing the dataflows afterwards is only a shortcut, which `QueryCollector`
completes after a leader's failure or a merge. `QueryCollector` also ends such a writer in a stored catalog
(`endsAStoredVersionThatHasNeitherAnEndNorASuccessor`). `DROP TABLE` removes dataflows in the same way, but they have no queries.

Cost: one hold more for a purge of a dataflow's last query.

The script passes after the fix.
