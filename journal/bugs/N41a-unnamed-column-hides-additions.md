# N41a: An unnamed column after `*` hides added columns from a query's readers

- State: fixed
- Test: `DefinitionStatementsTest.exposesAnAddedColumnThroughAQueryWithAnUnnamedColumn`
- Found by: the test of N41

In `SELECT *, LOWER(symbol)`, an added column turns `expr_2` into `expr_3`. `QueryBindings` hid the addition to keep the published name, so a reader could not use it.
Before the fix of N11 nothing was hidden, so a reader of 0.2.0 can depend on that column. `RelationBinder.bindView` now keeps the generated names while `*` grows.
