# N48: A recent time range is refused on a CreateTime topic that has lost any record

- State: open
- Test: expected failure `ReplayStatementsTest.returnsARecentRangeAfterOldRecordsHaveExpired`
- Found by: the independent test of the fixes of readers

Without a standing query, nothing proves that a removed record was older than the range, so the fixes of F35 and K17 refuse it, even if the retained records reach hours further back. No fix has been tried.
