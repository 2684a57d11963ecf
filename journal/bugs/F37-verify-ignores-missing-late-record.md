# F37: `verify` passes without a late record of a suspended or unsampled query

- State: fixed
- Test: `OutputVerifierTest.requiresSideRecordsOfSuspendedQueries`
- Found by: the independent test of operations

With a late topic emptied, `verify` exited with 0 if the table's only query was suspended, or was not in the sample.

`SideOutputComparison` required nothing unless a query was running, and `OutputVerifier` took the tables from the sampled queries.
Now each query requires the records up to its end. A table without a compared query gets a pass for its side outputs alone
(`requiresSideRecordsOfATableThatNoSampledQueryReads`), which also covers a query that is omitted after a failure. A query on one stream requires its
records even where the scanned join has stalled.

The verdict no longer calls the committed output equal if a part was omitted, and the rows before a gap are named as omitted.

Cost: a sample reads every table that has a query.

The script that showed the bug passes after the fix.
