# N68a: A time range over nested frames can fail for an error that no result uses

- State: partly fixed
- Test: `RangeErrorsTest.ignoresAnUnusedErrorBelowNestedFramesWithANewKey`; expected failure `ignoresAnUnusedErrorIfOverAThousandKeysAreNew`
- Found by: the fix of N68

`HistoryPruner` passes one range of times to a nested operator, for all keys. A key whose outer frame is not full needs the whole history, so the inner frame kept the errors of every key.

If the pruned range still fails, such keys and all others are now pruned as two plans. If neither has an error before the range, the range runs again and ignores the errors before it.

Cost: nested frames with an error in their history are pruned up to three times before the statement answers or fails.

**Open.** The pruner keeps an error if more than 1,000 keys need earlier rows, if the key is a `DOUBLE` or can fail, after 16 rounds, or if keys within one of the two plans need different starts.
The statement fails and names the record; no answer is wrong.
