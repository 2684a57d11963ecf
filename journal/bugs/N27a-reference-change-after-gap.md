# N27a: A reference change just after RESUME AFTER GAP applies to earlier times

- State: fixed
- Test: `GapEndTest.keepsTheReferenceHistoryOfPublishedResults`
- Found by: reading the code

The statement removes the versions that had published results, and their successors have no cut yet. In the test, a change then applied from the beginning of time, so a query that fills the gap would have joined
the new rows. Until a resumed reader passes its gap, a change now applies no earlier than the gap's end or the streams' newest event, whichever is first. The cost is a scan of those streams' tails.
