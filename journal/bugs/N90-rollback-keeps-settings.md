# N90: `ROLLBACK` succeeds, but a `SET` of its block stays in force

- State: fixed
- Test: `PreparedStatementTest.restoresTheSettingsOfABlockThatIsRolledBack`
- Found by: the independent test of clients

`SessionSettings` saved nothing at `BEGIN`. It now restores the session's values at a rollback, and a block that begins read-only stays so when the default changes.
Unlike in PostgreSQL, turning the default on still protects the open block at once, as in 0.2.0.
