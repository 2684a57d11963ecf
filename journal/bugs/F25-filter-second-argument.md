# F25: FILTER does not guard an aggregate's second argument

- State: fixed
- Test: `WindowExamplesTest.evaluatesNoArgumentOfARowThatFilterExcludes`
- Found by: the independent test of SQL

`CORR(id, price / quantity) FILTER (WHERE quantity <> 0)` removed a row with the quantity 0 from all aggregates. `FILTER` is a `CASE` around the
first argument, which suffices to skip the row, but an error in the second argument prevails over that NULL.

The binder now guards the second argument too, unless it is a literal. `LAG` and `EMA` have only one argument that is aggregated.
Stored plans keep their meaning, so their checkpoints restore and `verify` accepts their output. The script passes.
