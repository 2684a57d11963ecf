# N68a: A time range over nested frames can fail for an error that no result uses

- State: open
- Test: `RangeErrorsTest.ignoresAnUnusedErrorBelowNestedFramesWithANewKey`
- Found by: the fix of N68

`HistoryPruner` passes one range of times to a nested operator, for all keys. A key whose outer frame is not full needs the whole history, so the inner frame keeps the errors of every key.
The pruner also keeps an error if more than 1,000 keys need earlier rows, if the key is a `DOUBLE` or can fail, or after 16 rounds.

Bisecting the start of the outer history fixed nested frames that are full. The rest needs a start for each key at each operator. The statement fails and names the record; no answer is wrong.
