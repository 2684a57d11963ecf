# N215: `INSERT` and `UPDATE` store 2.7 as the integer 2

- State: fixed
- Test: `ReferenceStatementsTest.roundsANumberThatIsAssignedToAnIntegerColumn`
- Found by: the independent test of clients, as a lead

An assignment used the rule of `CAST`, which truncates, so even `0.29E0 * 100` became 28. It now rounds, as PostgreSQL does, except that a `DOUBLE` half also goes away from zero. `CAST`, and so every stored query, is unchanged.
