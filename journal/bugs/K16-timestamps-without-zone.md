# K16: Clients outside UTC read shifted timestamps

- State: partly fixed
- Test: `PreparedStatementTest.exchangesInstantsWithAClientThatNamesItsTimeZone`, `ClientDriversTest.exchangesInstantsWithNodePostgresOutsideUtc`; expected failure `returnsTheSameInstantToAClientOutsideUtc`
- Found by: the project's own record

A `TIMESTAMP` is an instant, but was sent as PostgreSQL's `timestamp`, which JDBC's `getTimestamp` and node-postgres read as local time.
A parameter's offset is honored, so a value that was read and sent back selected other rows, as L7 reports.

JDBC names its zone at start-up. A client that names another zone than UTC now gets `timestamptz`, in text and binary. For it, a parameter that is declared as `timestamp` ignores its offset, as in
PostgreSQL, because JDBC appends the local one to a `LocalDateTime`. Cost: JDBC does not read `timestamptz` as `LocalDateTime`, so such a program outside UTC needs `options=-c TimeZone=UTC`, which
Bullpen's own commands pass.

node-postgres names no zone, so `Handshake` recognizes it by the names and order of its start-up parameters. libpq can send the same ones, but by default only after a refused TLS request, and its SCRAM
user name is empty instead of `*`. On real processes, with and without credentials and through both coordinators, node in Tokyo read and sent the right instant, and psycopg, psycopg2, pg8000 and asyncpg were unchanged.

Cost: a node program's own parser for type 1114 is no longer called. On a cluster without credentials, libpq with `sslmode=disable` and `client_encoding=UTF8` also gets `timestamptz`. `options=-c TimeZone=UTC` undoes both.

**Open.** JDBC in a UTC JVM applies the `Calendar` that a program passes to `getTimestamp`, as it does with PostgreSQL. Its messages equal those of a program that reads `LocalDateTime`, which the manual of 0.2.0
recommends and which `timestamptz` would break.

**Failed attempt.** `timestamptz` for every client that names a zone, UTC included, made `returnsTheSameInstantToAClientOutsideUtc` pass. But `getObject(LocalDateTime.class)` then threw "Cannot convert the column of
type TIMESTAMPTZ" in a UTC JVM, and a test of inferred types failed. That breaks plain use for a call that asks for the shift, so it was undone.
