# L9a: A position is accepted by a later query with the same 'topic'

- State: open
- Test: `ChangedResultsTest.refusesThePositionOfAnEarlierQueryOfAChosenTopic`
- Found by: a test of clients, by reading the code

A position identifies its topic, and a new query can adopt a dropped query's `'topic'` once that has no records. A position at the end of the
old rows then continues with the new query's first row, where it should be refused. No row is skipped or repeated; earlier positions are
refused as expired.

Not fixed. The ID of the first version would tell the queries apart, but `RESUME AFTER GAP` removes that version, which would invalidate
right positions. A fix needs a stored ID that all versions of a query share.
