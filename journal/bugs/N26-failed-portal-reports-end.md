# N26: After a timeout, a portal's next fetch reports a successful end

- State: fixed
- Test: `SocketClientTest.refusesToContinueAPortalThatHasFailed`
- Found by: the independent test of clients and connectors

In a transaction block, an asyncpg cursor whose fetch had exceeded `statement_timeout` returned no rows and no error from then on.
The error had closed the portal's rows, and closed rows read as ended. A portal whose action had failed would have run it again.

`Portal` now remembers any failure, and answers each later Execute with `55000`.
