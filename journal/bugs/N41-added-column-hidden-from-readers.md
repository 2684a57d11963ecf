# N41: The readers of a `SELECT *` query lose its added columns

- State: fixed
- Test: `DefinitionStatementsTest.exposesAnAddedColumnThroughAQueryWithAnOutdatedPlan`
- Found by: an independent test of the fixes

The fixes of N11 and K12 caused it. After an upgrade, or a second added column with the name of an alias, a view over the query failed, and its readers could not be replaced.

`RelationBinder` took each definition with column counts for a view, whose width is fixed, so a query saw all additions or none. `Definition.View.hasFixedColumns` now
tells them apart, without a stored field, and a query within a view sees the lower of both counts (`exposesTheAddedColumnsThatPrecedeOneWithTheNameOfAnAlias`).
For an outdated plan, `QueryBindings` hid every addition. It now compares the candidates with today's plan of the SQL under its original columns. Its test also found N41a.

The script passes for the upgrade. With a second column, the view and the reader work, but it still exits with 1, because it also expects to replace the query with its own SQL.
That refusal is right: the new column hides the alias in `QUALIFY`, so the reader's rows would change (`refusesAReplacementWhoseFilterAnAddedColumnChanges`).
