# F28: A prepared statement returns values under its old columns

- State: fixed
- Test: `PreparedStatementTest.makesTheDriverPrepareAgainAfterTheColumnsHaveChanged`
- Found by: the independent test of clients

After `CREATE OR REPLACE QUERY`, asyncpg's cached statement returned exchanged columns, or a DOUBLE's bits as a BIGINT. JDBC did the same
after a reference table was created again. `PreparedCommand` bound the text anew for each execution, and remembered only that it had
been described.

It now keeps the names and wire types from the first Describe or Bind. The first Bind must count, because JDBC describes only its
first portal. A difference gives PostgreSQL's error, with the routine name by which both drivers recognize it and prepare again.

The comparison uses the columns for the sample values, and not for the bound ones, so that a value cannot look like a changed catalog.
A value that changes a column's type is still an error, now for every conversion that does not keep the value.

The tests failed before the change, and the reproduction passes on real processes after it.
