# K47h: A hot key stays on one task under some operators

- State: open
- Test: expected failure `HotKeyTest.balancesTheHotKeyOfABoundedRangeFrame`
- Found by: a comparison of the documents with the requirements (K47)

A key is split by giving each task a slice of time, and the state that precedes it. For the [operators that stay at the key's owner](../../docs/scale.md#hot-keys), that state is
too large to copy in every step, or depends on all earlier rows. Their results are correct, but the busiest task exceeds 1.5 times the mean. The test covers a bounded `RANGE` frame.

No fix was tried, because each operator would need a new parallel algorithm.
