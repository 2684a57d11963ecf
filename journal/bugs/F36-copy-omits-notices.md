# F36: `bullpen sql` prints no notice of a COPY

- State: fixed
- Test: `ClientDriversTest.printsNoticesOfCopyApartFromItsData`
- Found by: the independent test of readers

JDBC attaches the notices of a COPY to the connection, and the client read only those of statements. `ScriptRunner` now prints them after each
command, also a failed one, to standard error, because standard output may hold the data.

An evaluation error still removes its row from a preview or a time range, with a notice. Those statements promise a standing query's rows, and
that query has no such row either. Failing instead would leave no way to inspect a period in which one record divided by zero.

The script passes after the fix: the notice is printed.
