# N43: `ORDER BY $1` with a BIGINT parameter does not sort

- State: fixed
- Test: `PreparedStatementTest.sortsByThePositionInABigintParameter`
- Found by: the independent test of the fixes of values

The fix of [F30](F30-numeric-parameter-integer-division.md) caused this, and was never released. Its cast turned a position into a constant. So its claim that an omission from the list of
literal positions gives a syntax error was wrong for this one. A parameter that is a whole term of `ORDER BY` or `GROUP BY` now stays a plain number.
