# K32a: Many queries that exhaust the memory together keep restarting their dataflow

- State: fixed
- Test: `MemoryLimitTest.stopsManyQueriesInFewRestartsIfTheyExhaustTheMemoryTogether`
- Found by: a run of 289 queries on a worker with 160 MiB, for K32

After repeated exhaustion, one query failed per restart, which frees little among hundreds of equal ones. It was taken from the task's last status, and a fast replay
exhausted the memory before any status had shown its state. In the simulation, ten consecutive failures then named no query.

A task now measures its queries when it stops, and names the largest that have a quarter of its state, at most 64. They still fail only from the third consecutive failure.

The cost is that more queries can fail than were needed. Each keeps its state for `RESUME`.

The test first counted no restarts, and passed with 34 when each failure named one query. It now allows 15, and the fix takes 9.
