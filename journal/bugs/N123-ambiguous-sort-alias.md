# N123: `ORDER BY` accepts an alias of two different columns

- State: fixed
- Test: `CompleteAnswersTest.refusesToSortByAnAliasOfTwoExpressions`
- Found by: an independent test, as a lead

`SELECT n AS z, -n AS z ... ORDER BY z + 0` sorted by the first column, and so did `ORDER BY z`. Both now fail with `42702`. Within an expression, an input column of that name still takes precedence.

In `GROUP BY` and `QUALIFY`, `z` still means the first column, whose result name it is; the second is `z0`. Stored views and queries can have those clauses, and must keep binding.
