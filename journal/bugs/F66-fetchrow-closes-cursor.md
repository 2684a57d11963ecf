# F66: A FETCH with a protocol row limit closes its cursor

- State: fixed
- Test: `PreparedStatementTest.continuesACursorAfterAFetchWithARowLimit`
- Found by: the independent test of readers

A cursor closes when a `FETCH` is not read to its end, since a client discards the rows of a failed one. A portal that was suspended at its
row limit looked the same.

`Portal` now tells its rows when it is closed while suspended. The cursor stays open, and skips the rest of that `FETCH`, as PostgreSQL
does. Reading one row ahead at the limit was rejected, because that blocks on a subscription.

The tests failed before the change, and the reproduction passes on real processes after it.
