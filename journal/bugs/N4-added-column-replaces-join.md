# N4: Adding an unused column makes apply replace every join of the stream

- State: fixed
- Test: `ApplyStatementTest.keepsJoinsUnionsAndRankingsWhenTheirStreamGainsAnUnusedColumn`
- Found by: an independent test of the operator's tools

`apply` of a directory that only added a column replaced an unchanged join. It had `'state' = 'empty'`, so it lost 402 of 12,063 pairs and its counts.

A join renames all columns of its inputs, and generated names are numbered. So the same SQL gave an unequal plan once a stream had another column. Unions of
`SELECT *` and rankings of source rows had the same mistake.

Plans are now compared without the columns that nothing reads, and with renumbered names. A replacement by an equivalent plan takes the stored one, so every later
comparison finds them equal. Pruning in the binder would instead have made each stored join differ from its own SQL. The script passes.
