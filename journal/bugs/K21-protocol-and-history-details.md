# K21: Parse, Bind and ReadyForQuery deviate from PostgreSQL; history, status and bench omit entries

- State: partly fixed
- Test: `SocketClientTest.refusesASecondStatementOrPortalWithTheSameName`, `reportsAFailedTransactionBlock`, `PreparedStatementTest.runsNoStatementOfAFailedTransactionBlock`
- Found by: the project's own record

Parse and Bind silently replaced a named statement or portal, so two users of one pooled connection could run each other's SQL. Both now
fail as in PostgreSQL.

An error now puts a transaction block into the failed state, so its later statements fail with `25P02` instead of running. `COMMIT` is then a rollback, and fails if the block made a change.
The first attempt also counted a canceled read, and failed `ClientDriversTest.servesPsycopg`: that is how a subscription ends, so it leaves the block usable.

A drop and its history entry are now one transaction, also for a dataflow's last query. `DataflowMergeTest.leavesNoHiddenQueryIfTheLeaderFailsDuringAPurge` checks that after each transaction.

The list of failed workers was only in the leader's memory. It is now in the catalog (`StatusTest.namesFailedWorkerAfterAChangeOfLeader`). That costs a transaction when
an idle worker fails or a worker returns, and a restart of the coordinator no longer clears the list.

`bench` counted the events of `second_half_*` when they were read, seconds before they are computed. It now converts the committed event times
through the feed's schedule (`ReportTest.countsTheEventsOfTheSecondHalfWhenTheyAreCommitted`). Figures from before this change are understated.

Kafka cannot put a deletion in a transaction, so the history listed a `PURGE` whose topic remained. The entry before the deletion is now `incomplete_purge`, and a second transaction
replaces it (`DataflowMergeTest.deletesTheTopicOfAPurgeThatTheHistoryLists`, `listsAnInterruptedPurgeAsIncomplete`). A new leader does not finish it, because it could delete the topic of a concurrent `CREATE QUERY`.

**Open.** A worker that ends while no coordinator leads is not listed (expected failure `StatusTest.namesAWorkerThatFailedWithTheLeader`). The catalog names its tasks, but nothing tells a failure from a deliberate stop, and
listing those would report every old pod after each upgrade.
