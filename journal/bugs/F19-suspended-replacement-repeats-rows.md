# F19: Replacing a suspended or failed join or union with other windows repeats rows

- State: fixed
- Test: `QuerySuccessionTest.changesTheWindowsOfAStoppedQueryWithoutGapOrDuplicate`
- Found by: the independent test of saved state

**Symptom.** The new definition began at the start of the open minute, so the trades and one-second bars of that minute were committed twice.
The test confirmed the same for a failed query, which was a part of L2. It also showed a case with one input: after one-second bars, the first
20-second bar counted the rows of the bars before it again.

**Cause.** `CutTimes.findResumptionNanos` assumed that every result passes through every window of the old plan, and ignored the new windows.

**Fix.** `ResultTiming` describes the windows and delays of each branch. The new definition continues from the last result only if that time
divides no pane of any branch of either plan. Otherwise `DeferredSwitch` records, in one transaction, the old definition until the next common boundary
and the new one from there, as for a running query.

**Rejected.** Continuing from the latest result of any branch passes the script, but loses the rows of the long branch's open window.
Refusing the statement would leave no way to `RESUME` a query whose replacement was pending.

**Other places checked.** `RandomSuccessionTest` applies seeded replacements, resets, suspensions, failures and idle periods to unions and joins. It checks
against the source alone that each row has one result per branch. Reading the other cuts found F19a and the pending reset of F20.

**Cost.** The old definition can run for up to one more window; see [F19c](F19c-deferred-switch-suspended-again.md) for its limits.

**Script.** It passes after the fix.
