# N181: asyncpg truncates a fractional bound on `EXTRACT(EPOCH ...)`

- State: fixed
- Test: `PreparedStatementTest.describesABoundOnExtractedSecondsAsNumeric`
- Found by: the independent test of the client fixes, as a lead

`EXTRACT` is a `BIGINT`, so the parameter of `EXTRACT(EPOCH FROM ts) >= $1` was `int8`, and asyncpg sent 1799179200 for 1799179200.5. PostgreSQL 15 describes it as `numeric`.

A parameter that is compared with an integer expression over `EPOCH` or `SECOND` is now `numeric`, unless another use requires an integer.

The same test saw pg8000 get one row for `DISTINCT ON ($1)`. That is no bug: on PostgreSQL 15.18 the parameter is also `text`, and pg8000 also gets one row. `selectsOneDistinctRowByAnUndeclaredParameter` shows it.
