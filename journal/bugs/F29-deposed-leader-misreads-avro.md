# F29: A subscription on a deposed leader returns Avro rows with exchanged values

- State: fixed
- Test: `ChangedResultsTest.refusesRowsOfAReplacementThatAnotherLeaderRecorded`
- Found by: the independent test of readers

After a pause, subscribers of the old leader decoded a replacement's rows with the old columns. `CommittedRows` compared the writers
with the local catalog, which the fetch of results had overtaken.

A definition is recorded before it writes a row. So after each fetch with new records the reader now waits for the end of the catalog
topic (`ClusterControl.readLatestCatalog`), and then checks the writers. A test of leadership would not do: the paused leader believes
that it leads until it reads the same catalog.

The same mistake had a second form: a cursor that is not fetched while its query is replaced, dropped and collected finds no writer to
compare. It now fails if an ID that it has not checked has left the catalog (`refusesRowsOfAReplacementThatHasLeftTheCatalog`). That ID may
be another query's, so such a cursor can be refused rows that it could have read.

Cost: one offset lookup for each `SELECT` of results, and for each fetch of a subscription that returns records.

The script passes after the fix: no wrong row in four attempts.
