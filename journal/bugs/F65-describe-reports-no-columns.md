# F65: Describe answers NoData, and rows follow

- State: fixed
- Test: `PreparedStatementTest.describesAStatementWhoseParameterNeedsACertainForm`, `reportsTheErrorOfAQueryThatCannotBeDescribed`
- Found by: the independent test of readers

A statement is described with sample values. The sample `'1'` is no time zone, interval or unit, and its error was answered as NoData,
after which asyncpg and pg8000 failed on the rows.

Zones, intervals and a unit behind `::VARCHAR` now have valid samples. For any other statement that can return rows, Describe reports the
error, so NoData is never followed by rows. Statements without rows still ignore an invalid sample.

The tests failed before the change, and the reproduction passes on real processes after it.
