# N140: `id IN ($1, 1E0)` matches a neighbor of a large `BIGINT`

- State: fixed
- Test: `PreparedStatementTest.comparesAParameterExactlyBesideADoubleCandidate`
- Found by: the independent test of the client fixes, as a lead

Since N81, the parameter took the common type of all operands, `DOUBLE`. `IN` compares each candidate by itself, so beside an exact value it is now `numeric`.

With the fix reverted, the test fails: the neighbor matches.
