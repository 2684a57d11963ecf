# N175: A replacement moves a branch to another join delay by exchanging windows, or while it renames columns

- State: fixed
- Test: `QuerySuccessionTest.refusesToExchangeTheWindowsOfBranchesWithDifferentDelays`, `DefinitionStatementsTest.refusesToMoveABranchWhoseLabelsRecurInAnotherColumn`
- Found by: reading the code

**Symptom.** From [1 s windows delayed by 2 s, 4 s windows delayed by 10 s] to the same with the windows exchanged, results repeated.
Three exchanges of labels that [N96](N96-union-positional-branches.md) refuses were accepted if they also renamed a column.

**Cause.** `BranchSignature` omitted the windows, which can be all that distinguishes two branches. Renamed columns were compared only as a sequence of values.

**Fix.** Branches with different delays are also compared by their windows. Renamed columns are also compared in their order.

**Cost.** Changing the window sizes of two branches with different delays takes two statements.
The first form of this fix refused more (`changesTheWindowsOfTwoBranchesBesideAnUnchangedDelayedOne`, `replacesASharedColumnOfBranchesAtAnotherIndex`).

If one branch of a pair is unchanged, no row leaves or enters it. The other one then has a new definition from the switch on, as in any replacement.
