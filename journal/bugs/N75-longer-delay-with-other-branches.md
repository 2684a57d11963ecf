# N75: A replacement that lengthens a join delay and adds or removes a branch repeats rows

- State: fixed
- Test: `DefinitionStatementsTest.refusesADelayChangeThatResemblesAnAddedOrRemovedBranch`
- Found by: the independent test of the fixes of statements

15 left rows were committed twice. With different numbers of branches, the check matched them by their delays alone, so it took [x 5 s, y 20 s] to [x 20 s] for the removal of x. The same held without
`'state' = 'empty'`, and for sessions.

If the delays or the sessions differ between branches, those that stay must now have the same rows and values. Otherwise the replacement is refused, or with `'state' = 'empty'` treated as a longer delay.

Cost: adding such a branch and changing another takes two statements. Equally many branches still correspond in their order, as documented.

The script passes after the fix.
