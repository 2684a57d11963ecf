# N29: A replacement with other key columns is refused

- State: open
- Test: expected failure `ResultRoutingTest.acceptsAReplacementThatReordersItsKeyColumns`
- Found by: the independent test of the fixes to the query lifecycle

With several result partitions, a replacement that reorders its `GROUP BY`, or groups by a column of another type, gets `0A000`, even with
`'state' = 'empty'`. No output is wrong. It is a regression of N3's fix: `QueryReplacement.checkKeyTypes` compares the types by position
whenever the key counts are equal, whatever the key expressions are. No fix has been tried.
