# K16: Clients outside UTC read shifted timestamps

- State: open
- Test: expected failure `PreparedStatementTest.returnsTheSameInstantToAClientOutsideUtc`
- Found by: the project's own record

A `TIMESTAMP` is an instant, but is sent as PostgreSQL's `timestamp`, which JDBC's `getTimestamp` and node-postgres read as local time.
A parameter's offset is honored, so a value that is read and sent back selects other rows, as L7 reports.

No fix has been tried yet. Sending `timestamptz` gives every driver the right instant, but JDBC then refuses `LocalDateTime`, which the
released manual recommends, and Python drivers return aware times that do not compare with naive ones.
