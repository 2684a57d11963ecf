# K21a: `ROLLBACK` succeeds after a change that ended with `40003`

- State: fixed
- Test: `SettingStatementsTest.refusesToRollBackAChangeWithAnUnknownOutcome`
- Found by: the independent test of readers

The session counted only changes that had succeeded, so `ROLLBACK` confirmed that a block had no effect although its change might be recorded.

A change with an unknown outcome now counts too, after a loss of leadership and after a late cancellation. The test covers the first. `APPLY` and `PURGE` report `40003` only after a counted change. There is no script.
