# N179: A standby accepts the steps of another cluster, and its takeover loses rows

- State: fixed
- Test: `StandbyTest.ignoresTheStepsOfAnotherCluster`
- Found by: reading the code

**Symptom.** In the simulation, a cluster without a leader kept sending to the address of its dead standby. Another cluster's standby had that address and the same task ID.
It discarded the rows below the foreign position, and its takeover omitted them.

**Cause.** A message between tasks named only a dataflow, a generation and an index, which begin at the same numbers in all clusters.

**Fix.** It also names the incarnation of the receiving worker, which is the millisecond of that worker's start. Any other worker ignores it.

**Cost.** Six bytes in each message with rows. The protocol between nodes has already changed in this release.
