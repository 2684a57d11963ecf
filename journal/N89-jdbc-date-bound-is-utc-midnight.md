# N89: Outside UTC, JDBC's `setDate` means UTC midnight beside a timestamp

- State: fixed
- Test: `PreparedStatementTest.appliesTheOffsetOfADateInAZonedTimestampParameter`
- Found by: the independent test of clients

Since K16, `getDate` gives such a client the local day, but `ParameterLiterals` dropped the offset of `2027-01-09 +09` for every type. As in PostgreSQL, a `timestamptz` parameter now keeps it.
