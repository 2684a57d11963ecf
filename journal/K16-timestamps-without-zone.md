# K16: Clients outside UTC read shifted timestamps

- State: partly fixed
- Test: `PreparedStatementTest.exchangesInstantsWithAClientThatNamesItsTimeZone`; expected failure `returnsTheSameInstantToAClientOutsideUtc`
- Found by: the project's own record

A `TIMESTAMP` is an instant, but was sent as PostgreSQL's `timestamp`, which JDBC's `getTimestamp` and node-postgres read as local time.
A parameter's offset is honored, so a value that was read and sent back selected other rows, as L7 reports.

JDBC names its zone at start-up. A client that names another zone than UTC now gets `timestamptz`, in text and binary. For it, a parameter that is declared as `timestamp` ignores its offset, as in
PostgreSQL, because JDBC appends the local one to a `LocalDateTime`. Cost: JDBC does not read `timestamptz` as `LocalDateTime`, so such a program outside UTC needs `options=-c TimeZone=UTC`, which
Bullpen's own commands pass.

**Open.** node-postgres names no zone, and its start-up parameters can be those of libpq. Sending `timestamptz` to all clients was rejected on reasoning, not tried: the Python drivers are right today,
and would return aware times that never equal naive ones. asyncpg would also take a naive parameter as local time, which is a new silent shift.
