# F1: A replacement with a union over the same EMA fails every query of the table

- State: fixed
- Test: `QuerySuccessionTest.rebuildsAnOperatorWhosePlacementAUnionChanges`
- Found by: the independent test of saved state

**Symptom.** The statement succeeded, and the dataflow stopped for good with "no state for node". The first version of the test
showed a silent variant: another query had the node that the union needed, so nothing failed, and the EMA restarted from empty state.

**Cause.** `StateReuse` compared both plans under the default placement, and then returned the old placement. A branch of a union or
join ignores the placement, so its node had another ID than the running one.

**Fix.** The plans are also compared under the placements with which they run. If that fails, the state is rebuilt from the log.
As a second defense, a version that lacks a node where it enters the plan fails alone, and `RESUME` rebuilds it. A node that is missing
at any other position still stops the dataflow, because the checkpoint is then in doubt.

**Other places checked.** The strategy, the cohort, the start time and the pushed-down keys are part of the comparison. The plan choices
only exchange `key` and `two-phase`, which have the same state.

**Cost.** Such a replacement reads the topic again.

**Script.** It passes after the fix.
