# N93: A reference change applies to old rows if its reader is the stream's only query

- State: fixed
- Test: `SourceGapTest.appliesAReferenceChangeToNoRowOfTheBacklog`
- Found by: the independent test of clients

**Cause.** N51's fix took the cut of the most advanced dataflow of the reader's streams. For their only query, that is its replay position.

**Fix.** If no such dataflow is within 2 s of the clock, and one may have a backlog, the statement scans the tails of its streams and applies from their watermark.

**Cost.** That scan. The statement then waits for the source, and fails if it cannot read it.
