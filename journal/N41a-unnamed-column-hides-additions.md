# N41a: An unnamed column after `*` hides added columns from a query's readers

- State: open
- Test: `DefinitionStatementsTest.exposesAnAddedColumnThroughAQueryWithAnUnnamedColumn`
- Found by: the test of N41

In `SELECT *, LOWER(symbol)`, an added column turns `expr_2` into `expr_3`. `QueryBindings` hides the addition to keep the published name, so a reader cannot use it.
Before the fix of N11 nothing was hidden, so a reader of 0.2.0 can depend on that column. A fix has to keep generated names while `*` grows; none has been tried.
