# F55a: Computed strings of one batch can exhaust the coordinator's heap

- State: fixed
- Test: `ReadMemoryTest.limitsTheComputedStringsOfOneBatch`
- Found by: the developer who fixed F55

A computed string may have 2 MiB, and the dictionaries of expressions are replaced only between batches. A `SELECT` with a nested `REPLACE`
took 200 MB for 100 rows, which no limit counted, in a preview and over committed results.

`StringResults` now has a hard limit, which it checks whenever a dictionary grows. `RowEvaluator` and `LocalDataflow` set it. Workers set
none, because the outcome of a standing query must not depend on its batches. The strings of a `SELECT` of stored rows are short-lived, and
are not charged to `ReadBudget`.
