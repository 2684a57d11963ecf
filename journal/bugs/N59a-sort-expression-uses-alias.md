# N59a: An expression in `ORDER BY` prefers an alias to the input column

- State: fixed
- Test: `ReadStatementsTest.prefersAnInputColumnToAnAliasWithinASortExpression`
- Found by: the independent test of clients

`SELECT -k AS k ... ORDER BY k + 0` sorted by the alias, unlike PostgreSQL and Bullpen's own `DISTINCT ON`, because `OrderByBinder` tried the result columns first. An expression that contains an
alias is now first bound over the input. If that fails, it still means the alias, so no statement is newly refused. Standing queries have no such clause. There is no script.
