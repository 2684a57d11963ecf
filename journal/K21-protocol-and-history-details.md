# K21: Parse, Bind and ReadyForQuery deviate from PostgreSQL; history, status and bench omit entries

- State: partly fixed
- Test: `SocketClientTest.refusesASecondStatementOrPortalWithTheSameName`; expected failure `reportsAFailedTransactionBlock`
- Found by: the project's own record

Parse and Bind silently replaced a named statement or portal, so two users of one pooled connection could run each other's SQL. Both now
fail as in PostgreSQL.

**Open.** An error does not put a transaction block into the failed state. The history entries of a dataflow's last drop are not atomic
with it, a new leader omits a failed worker from the status, and `bench` miscounts `second_half_*`.
