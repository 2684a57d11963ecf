# N29: A replacement with other key columns is refused

- State: fixed
- Test: `ResultRoutingTest.acceptsAReplacementThatReordersItsKeyColumns`, `keepsEachRecordKeyInItsPartitionWhenItsTypeChanges`
- Found by: the independent test of the fixes to the query lifecycle

With several result partitions, a replacement that reorders its `GROUP BY`, or groups by a column of another type, gets `0A000`, even with
`'state' = 'empty'`. No output is wrong. It is a regression of N3's fix: `QueryReplacement.checkKeyTypes` compares the types by position
whenever the key counts are equal, whatever the key expressions are.

**Rejected.** Accepting other columns without more would put the record key `7203` in two partitions, once as a symbol and once as an ID.

**Fix.** The check is gone. The stored routing has the key types of the first version, and `ResultRouter` converts a later key to them through its text.
A key that they cannot hold is routed by its text, so that such keys still spread.

**Changed test.** `refusesAKeyTypeWithAnotherHash` asserted the refusal. Its replacement verifies that each record key stays in one partition, for its types and seven other pairs, in both directions.

**Cost.** Such a query formats and parses the key of each result row.

**Script.** It passes after the fix.
