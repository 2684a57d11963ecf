# N210: A pg8000 connection hangs after an invalid `SELECT` with a parameter

- State: fixed
- Test: `SocketClientTest.runsAStatementThatFollowsTheBindOfAFailedDescription`
- Found by: the independent test of clients

Bullpen reports such an error at Describe, and PostgreSQL at Parse. pg8000 has queued its Bind by then, and sends it with the next statement. That Bind failed too, so the server discarded the statement while it waited for a Sync.

After a failed Describe of a statement, a failed Bind to the unnamed portal now succeeds, and Execute reports its error.
Failing at Parse was rejected: Describe uses sample values, which can be invalid where the real ones are not, so it would refuse statements that work with other drivers.
