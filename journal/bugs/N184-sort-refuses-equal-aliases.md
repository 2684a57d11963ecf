# N184: `SELECT r.id AS z, id AS z ... ORDER BY z` is refused

- State: fixed
- Test: `CompleteAnswersTest.sortsByAnAliasOfTwoSpellingsOfOneColumn`
- Found by: the independent test of the client fixes

The fix of N123 compared the items of a repeated alias by their syntax. It now also accepts items that are bound to the same expression.
