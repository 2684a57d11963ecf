# N68: A time range fails for an evaluation error in a row that no result uses

- State: fixed
- Test: `RangeErrorsTest.failsOnlyIfASelectedResultUsesTheRow`
- Found by: the independent test of the fixes of readers

A regression of K17a. A range failed at every error within the history that it read, for all keys, and that history can be the whole topic.

`KeyPushdown` applies conditions on keys to the source rows, also in previews. It adds only filters that cannot fail, so none passes a guard. If a range fails before its first batch, `HistoryPruner` finds the
keys whose selected results could depend on a row at the error's time, and starts the history of all other keys after it. The range then runs again, and any remaining error fails it.

Ignoring the errors in the history would bring K17a back. The test also showed that `HistorySearch` took a session for uncertain if it began exactly one gap after the last excluded time.

Cost: a range with an error in its history replays it several times. [N68a](N68a-unused-error-below-nested-frames.md) has the cases that still fail.

The script passes after the fix.
