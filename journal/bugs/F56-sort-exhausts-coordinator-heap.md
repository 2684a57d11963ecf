# F56: One ORDER BY of wide rows exhausts the coordinator's heap

- State: fixed
- Test: `ReadMemoryTest.limitsTheBytesOfRetainedRows`
- Found by: the independent test of readers

`OrderedRows` and `FirstRows` (a part of L12) limited the number of boxed rows, while the statement reserved a constant 32 MiB.

Both now estimate their bytes with `MemoryCharge`, fail above 96 MiB, and extend the statement's reservation in `ReadBudget` as they grow.
A fixed limit of 32 MiB would have refused ordinary sorts of 100,000 rows. Nested aggregations, and the sort of a preview, extend it too.
Sorted rows leave in batches, because projection and `COPY` copy a whole batch. The keys of `EXPLAIN RESULT` had the same mistake, and are
limited to 24 MiB for each operator.

The script passes after the fix: 54000, and the coordinator keeps running.
