# N59: `DISTINCT ON ($1)` with a BIGINT position returns one row

- State: fixed
- Test: `PreparedStatementTest.selectsDistinctRowsByThePositionInABigintParameter`
- Found by: the independent test of clients

F30's fix casts a `bigint` parameter, which makes it a constant. N43's fix exempted the positions of `GROUP BY` and `ORDER BY`, but not those of `DISTINCT ON` or those in parentheses. Now all are exempt.

The script passes after the fix.
