# F4: A union hides a changed join delay

- State: fixed
- Test: `QuerySuccessionTest.refusesToChangeTheJoinDelayOfAnyBranch`
- Found by: the independent test of saved state

**Symptom.** A replacement changed the shorter of two markouts from 3 s to 1 s, and 2 s of trades had no short markout.

**Cause.** The check compared only the longest delay of each plan.

**Fix.** `CutTimes.haveEqualDelays` compares the delays of all branches in order. One list must be a subsequence of the other, so that
branches can still be added or removed. The new definition is compared with the one that has the output too, if another is still rebuilding.

**Cost.** Reordering branches with different delays is refused, because it cannot be told from exchanging their delays.

**Script.** It passes after the fix.
