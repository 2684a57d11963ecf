# L2: Further faults of replacements, merges and side-output ownership

- State: fixed
- Test: see F19 and L2a; `StandbyTest.restartsTheSuccessorForAColumnThatIsAddedDuringItsTakeover`
- Found by: the independent test of saved state, by reading

The failed query is in F19, and the merge between removals, the ownerless side outputs and the saved state are in L2a.

`ADD COLUMN` during a takeover cannot skip its restart. `ColumnChanges` restarts only active generations, but `HoldProtocol.canHold` delays the
statement until all generations of the table are active. The test prolongs a takeover, and passed without any change.
