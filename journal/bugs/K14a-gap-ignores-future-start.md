# K14a: RESUME AFTER GAP counts rows from before a future start

- State: fixed
- Test: `SourceGapTest.keepsAStartThatFollowsTheGap`
- Found by: reading the code

A query whose `'start'` lay after the gap kept that time for its output, but began its state at the gap's end. Its running totals included earlier rows.
`GapResumption` now starts each version at the later of the two times.
