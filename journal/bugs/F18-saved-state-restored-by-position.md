# F18: Saved state goes to the wrong branch of a union

- State: fixed
- Test: `QuerySuccessionTest.restoresSavedStateIntoReorderedOrFewerBranches`
- Found by: the independent test of saved state

**Symptom.** After a suspended union was replaced with reordered or fewer branches, running totals restarted from zero.

**Cause.** The saved nodes were given, in order, to the nodes of the new plan, which may be any subset of the old ones.

**Fix.** A task plans the saved version in the successor's cohort, which gives each saved node its ID in the new plan, and restores by
that ID. It releases the nodes that the new plan lacks. One function, `StateReuse.listStateIds`, orders the nodes for the writer and the reader.

**Rejected.** Writing IDs into the files would still have needed this translation for the state that 0.2.0 saved.

**Other places checked.** Checkpoints and merges restore by node ID, and calls within a node by name.

**Cost.** One more plan of a single query per save and load. No format changes. State that 0.2.0 has already restored wrongly is not repaired;
`verify` reports it, and the changelog says so.

**Script.** It passes after the fix.
