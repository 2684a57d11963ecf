# K26: Queries stay suspended after a failed worker returns

- State: fixed
- Test: `MemoryLimitTest.resumesQueriesThatTheSurvivorsOfAFailureCouldNotHold`
- Found by: the project's own record

The survivors of a failure exceeded their state limit, and their largest queries stayed suspended until `RESUME`. That had been kept for fear of a loop.

A suspension for lack of room now stores the thread count of the workers that ran the primary dataflows. `QueryResumer` runs the ordinary
resumption once that count has been higher in two polls, 10 s apart. Each attempt needs more threads than the last suspension had, so there is no loop.
Counting all active workers instead would resume a query before any state has moved to the returned one.

The test replaces `keepsQueriesSuspendedThatTheSurvivorsOfAFailureCouldNotHold`, which asserted the bug. Suspensions that 0.2.0 recorded still need `RESUME`.

Cost: one stored component, `QueryEntry.insufficientThreadCount`.
