# N95: A replacement that changes a failing aggregate argument repeats or omits a session

- State: fixed
- Test: `DefinitionStatementsTest.refusesToChangeAnErrorThatRemovesRowsFromSessions`
- Found by: the independent test of the core

**Symptom.** With `x = 0` in seconds 50 to 55, a change from `SUM(100 / x)` to `SUM(100 / NULLIF(x, 0))` gave the sessions 0-49 and 0-94.
After a change from `SUM(x)` to `SUM(100 / x)`, rows 0 to 49 were in no session.

**Cause.** An error in an aggregate argument or a key removes its row, so it acts as a filter. `SessionSignature` compared only explicit filters.

**Fix.** The signature includes each value that can fail among the aggregate arguments of the session and of the windows and frames below it,
and among the keys of frames and outer lookup joins. Other nodes were already compared whole. The test covers the session's arguments and frames.

**Cost.** Adding, changing or removing such an argument, like `price * size` if it can overflow, needs `'state' = 'empty'`, even if no row has failed.
