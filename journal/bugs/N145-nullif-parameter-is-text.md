# N145: `NULLIF($1, 0)` is text

- State: fixed
- Test: `PreparedStatementTest.givesNullIfTheInferredTypeOfItsParameter`
- Found by: the independent test of the client fixes

`NULLIF` adapted a string literal to the other operand only in its comparison, so `fee / NULLIF($1, 0)` failed with `42804`. The result now has the adapted type, as in PostgreSQL. That includes a written `NULLIF('2', 0)`.

With the fix reverted, the test fails: the divisor is refused as `VARCHAR`.
