# N60: A prepared `FETCH` refuses a new cursor of the same name

- State: fixed
- Test: `SocketClientTest.fetchesOtherColumnsOnlyForAClientThatDescribesThePortal`
- Found by: the independent test of clients

F28's fix refuses a prepared statement whose columns have changed. psycopg prepares a repeated `FETCH`, which then failed for good once its cursor was declared with other columns.
Such a `FETCH` now runs if the client describes its portal, as psycopg always does. A client that relies on a cached description still gets `0A000`, before any row is consumed.

The script passes after the fix.
