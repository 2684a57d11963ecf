# N89: Outside UTC, JDBC's `setDate` means UTC midnight beside a timestamp

- State: partly fixed
- Test: `PreparedStatementTest.appliesTheOffsetOfADateInAZonedTimestampParameter`; expected failure `comparesADateWithLocalMidnightWithoutACast`
- Found by: the independent test of clients

Since K16, `getDate` gives such a client the local day, but `ParameterLiterals` dropped the offset of `2027-01-09 +09` for every type. As in PostgreSQL, a parameter that is declared or cast as `timestamptz` now keeps it.

**Open.** Doing so for every inferred timestamp caused N144, and was undone. The statement does not show which midnight is meant: `ts >= ?` and a daily `window_start >= ?` have the same types and messages.

The two tests `comparesADateWithMidnightUtcWithoutACast` and `comparesADateWithLocalMidnightWithoutACast` pass the same inputs but for the date, and require opposite results, so no conversion satisfies both.
Deciding by the other operand was considered and not built: `ts >= ?` and `DATE_TRUNC('day', ts) >= ?` would then select different days for one value.
