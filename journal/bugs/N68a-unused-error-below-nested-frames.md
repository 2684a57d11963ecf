# N68a: A time range over nested frames can fail for an error that no result uses

- State: partly fixed
- Test: `RangeErrorsTest.ignoresAnUnusedErrorBelowNestedFramesWithANewKey`, `ignoresAnUnusedErrorIfManyKeysAreNew`, `ignoresAnUnusedErrorWhoseKeyCombinesTheColumnsOfNewKeys`
- Found by: the fix of N68

`HistoryPruner` passes one range of times to a nested operator, for all keys. A key whose outer frame is not full needs the whole history, so the inner frame kept the errors of every key.

If the pruned range still fails, such keys and all others are now pruned as two plans. If neither has an error before the range, the range runs again and ignores the errors before it.

Cost: nested frames with an error in their history are pruned up to three times before the statement answers or fails.

**Many keys.** The list of keys that need earlier rows was limited to 1,000, because `KeyPushdown` counted each as a node of the predicate. An `IN` is one hash table, so it now counts once, and the
list may take a quarter of the statement's memory. The test has 50,000 keys. A key of several columns had one list per column, which also matched other combinations; it now has an exact condition.

**Open.** The pruner keeps an error if the key is a `DOUBLE` or can fail, after 16 rounds, if the other columns of a key have more than about 100 combinations, or if keys within one of the two plans need different starts.
The statement fails and names the record; no answer is wrong.
