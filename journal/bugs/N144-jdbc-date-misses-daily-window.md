# N144: Outside UTC, JDBC's `setDate` no longer equals `DATE_TRUNC('day', ts)`

- State: fixed
- Test: `PreparedStatementTest.comparesADateWithMidnightUtcWithoutACast`
- Found by: the independent test of the client fixes

The fix of N89 made a date local midnight beside every timestamp, while the days of the engine begin at midnight UTC. That broke programs that work with 0.2.0, so it is undone, except for a parameter that is declared or cast as `timestamptz`.

With the fix reverted, the test fails: the date becomes 05:00 UTC.
