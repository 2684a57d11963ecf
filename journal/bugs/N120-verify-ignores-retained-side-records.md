# N120: `verify` ignores late and rejected records below the queries' start

- State: fixed
- Test: `OutputVerifierTest.comparesSideRecordsOfRetainedInputBelowAllQueries`, `requiresSideRecordsAboveARetainedMarkOfAnUnselectedQuery`
- Found by: a review of the changes since 0.2.0

A regression of F38. Once a source had lost any record, or its table had any gap, the scan began at the lowest retained start of a query. All side records below it were skipped, so a repeated or invented
one passed although its source record was retained.

`SideOutputComparison` now classifies that prefix in a scan of its own, from the first retained mark. A side record below that mark moves the start to itself. Its watermark cannot be checked, which the report names.
A gap in the side outputs alone no longer moves the start.

Cost: `verify` reads the retained prefix, and reads the side topics twice if retained input precedes all marks and queries.
