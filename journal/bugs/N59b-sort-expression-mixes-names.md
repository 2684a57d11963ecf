# N59b: One alias in a sort expression makes all of its names aliases

- State: fixed
- Test: `ReadStatementsTest.resolvesEachNameOfASortExpressionSeparately`
- Found by: the independent test of readers

`SELECT -id AS id, 0 AS z ... ORDER BY id + z` sorted by the alias `id`. N59a's fix bound the whole expression over the input, and fell back to the result columns when `z` was no input column.

Each name is now resolved by itself, with the alias resolver of `QUALIFY`. The fallback remains where the input column cannot be used: after `DISTINCT`, or if it is not grouped. PostgreSQL refuses those statements.
`GROUP BY` and `DISTINCT ON` resolve no alias within an expression. There is no script.
