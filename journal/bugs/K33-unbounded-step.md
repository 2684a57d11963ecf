# K33: One step or one group can exceed the memory, which fails a valid query

- State: open
- Test: expected failure `MemoryLimitTest.countsMoreDistinctValuesInOneGroupThanFitTheMemory`
- Found by: the project's own record

State moves to disk by key, so one group's distinct values, or all rows of one step, must fit in memory. No fix has been written. Two were considered:

- Planning `COUNT(DISTINCT)` as two windows makes each value a key. But the first window's results then pass one exchange in one step, which has a similar limit, and stored queries would lose their node IDs.
- Dividing a set into pages changes the snapshots and the partial aggregates, and the multiplicities of `HOP`.

`RandomQueryTest.equalsReferenceOnExtremeValuesAndErrors` reaches this limit with `-DfirstSeed=47 -DseedCount=1`. An inner join sends all pairs of one step into an exchange, which holds a fifth of the
worker's limit, there 6.4 MiB. The query fails with `54000`. With a limit 32 times as high, the run did not end within 150 s, so its rows have not been compared.
