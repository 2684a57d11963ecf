# N7: A join with a delayed right input omits its first windows

- State: fixed
- Test: `FirstWindowsTest.omitsExactlyTheWindowsThatCanLackARow`
- Found by: an independent test of the core

Three whole windows were never committed. `getDelayNanos` counts a right input's delay twice, once in the input and once in the join's range. The bound of N5's fix counts
only the left input of an outer or `ASOF` join. `getDelayNanos` is unchanged: stored plans need it, and its other callers need only an upper bound.

The script passes after the fix.
