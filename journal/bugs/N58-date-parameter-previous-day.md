# N58: A `DATE` parameter becomes the previous day east of UTC

- State: fixed
- Test: `PreparedStatementTest.takesTheWrittenDayOfADateParameter`
- Found by: the independent test of clients

node-postgres sends a date as local midnight with its offset. `ParameterLiterals.convertTime` made that a `TIMESTAMP` in UTC, so statements selected, stored and deleted another day.
A parameter of the type `date` now takes the written day, as in PostgreSQL.

The script passes after the fix.
