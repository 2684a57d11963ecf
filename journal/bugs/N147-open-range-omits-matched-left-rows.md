# N147: A range without an end omits the matched rows of a `LEFT JOIN`

- State: fixed
- Test: `OpenEndStatementsTest.returnsMatchedRowsWhoseIntervalIsOpen`
- Found by: the independent test of the client fixes

600 orders, each with a fill, gave no row with an interval of one hour. The fix of N82 filtered all results of the join by time, although no later record changes a pair.

`OpenEndLimit` now adds a constant column to the right input, and filters only the rows in which it is NULL. [N148](N148-preview-join-ignores-lagging-stream.md) has the whole rule.
