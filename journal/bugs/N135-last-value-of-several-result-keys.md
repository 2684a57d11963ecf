# N135: `LAST_VALUE` over the committed results of several keys is not the newest

- State: fixed
- Test: `CompleteAnswersTest.refusesTheLastValueOfSeveralResultKeys`
- Found by: the independent test of clients, as a lead

`FIRST_VALUE` and `LAST_VALUE` used the order in which the partitions of the result topic were fetched. Committed rows are ordered only within a result key.

`AggregateOrderCheck` now fails such a statement with `0A000`, unless `GROUP BY` or equalities with constants determine that key. `ARG_MAX(x, time)` gives the newest value.
Ties of `ORDER BY` and `DISTINCT ON` between keys stay unspecified, as in PostgreSQL. `OVER` does not apply to stored rows.

Cost: the statement also fails if the topic happens to have one key, or if the key is not among the result columns.

With the fix reverted, the test fails: the statement is accepted.
