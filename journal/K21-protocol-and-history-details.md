# K21: Parse, Bind and ReadyForQuery deviate from PostgreSQL; history, status and bench omit entries

- State: partly fixed
- Test: `SocketClientTest.refusesASecondStatementOrPortalWithTheSameName`, `reportsAFailedTransactionBlock`, `PreparedStatementTest.runsNoStatementOfAFailedTransactionBlock`
- Found by: the project's own record

Parse and Bind silently replaced a named statement or portal, so two users of one pooled connection could run each other's SQL. Both now
fail as in PostgreSQL.

An error now puts a transaction block into the failed state, so its later statements fail with `25P02` instead of running. `COMMIT` is then a rollback, and fails if the block made a change.
The first attempt also counted a canceled read, and failed `ClientDriversTest.servesPsycopg`: that is how a subscription ends, so it leaves the block usable.

A drop and its history entry are now one transaction, also for a dataflow's last query. `DataflowMergeTest.leavesNoHiddenQueryIfTheLeaderFailsDuringAPurge` checks that after each transaction.

**Open.** The entry of a `PURGE` precedes the deletion, which Kafka cannot put in a transaction (expected failure `DataflowMergeTest.deletesTheTopicOfAPurgeThatTheHistoryLists`).
The other order would hide a deletion, and a new leader that finished it could delete the topic of a concurrent `CREATE QUERY`.
A new leader omits a failed worker from the status, and `bench` miscounts `second_half_*`.
