# N212: asyncpg truncates 0.5 in `$1 * INTERVAL '1 hour'` and in `($1)::numeric`

- State: fixed
- Test: `PreparedStatementTest.describesAFactorAsNumeric`
- Found by: the independent test of clients

Both parameters were described as integers, and are now `numeric`. The cast keeps the fraction. The count of an interval must be whole, so 0.5 now fails, as it does with other drivers.

`SUM(bigint_column) / $1` remains `int8`, because that sum is a `BIGINT` and its division is an integer division. asyncpg truncates a float for every integer parameter, also on PostgreSQL.
