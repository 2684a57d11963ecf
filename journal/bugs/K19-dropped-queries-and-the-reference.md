# K19: The reference disagrees with dropped queries

- State: fixed
- Test: `OutputVerifierTest.repeatsTheComparisonWhileComparedQueriesAreDropped`
- Found by: the simulation, and a reading of the verifier

**Continued drops.** A lagging cluster can record a drop below the watermark of the verifier's snapshot. `verify` tried three times, and then reported the
missing rows. It now tries again for as long as a compared query was dropped during the attempt. From the fourth attempt it admits no new query, and names
those, so it ends.

**A partition that is added after a drop.** Only the simulation can meet this, because it puts removed queries back into the catalog. While a query is in
the catalog, a partition joins at a cut of its dataflow. The simulation had left such queries out. `DroppedQueryVerifier` now compares each with the
partitions of the last catalog that had it.

None of the 190 seeds of `ScenarioTest` reaches that case, nor does seed 14278 any longer, so `DroppedQueryVerifierTest` builds it.
