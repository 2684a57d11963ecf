# F24: A second ROW_NUMBER breaks ties by the first one's ranking

- State: fixed
- Test: `WindowExamplesTest.breaksTiesOfEachRankingByEventOrder`
- Found by: the independent test of SQL

With rankings by `ts` and by `ts DESC` in one `SELECT`, the second chose the wrong last trade of a bar. The binder stacks rankings, and each
emits its rows in rank order, which the next one took for event order. The reference shares the binder.

If a `ROW_NUMBER` follows another ranking, the binder now first numbers the rows in event order, and appends that number to the sort keys.
Stored plans keep their meaning, so their checkpoints restore and `verify` accepts their output.

A ranking over a subquery that has a ranking sees that subquery's results in rank order, as `LAG` does. The manual said only that they are emitted
in that order; its table of ties now says so too.

Cost: one more sort of each window's rows in such a query. The first of two rankings already kept all rows. The script passes.
