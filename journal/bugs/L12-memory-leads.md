# L12: A large statement ends the coordinator, and a wide query ends small workers

- State: fixed
- Test: `SmallHeapTest.runsQueriesWithHundredsOfCalls`; see also L12a and F56
- Found by: the independent test of security

Large messages and scripts are in L12a, and `FirstRows` was fixed with F56.

A query with 600 `OVER` calls exhausted both workers of 250 MiB on three rows. In a heap dump, 165 MB were the buffers of one batch, an array per call and intermediate result.
The rows were those of the warm-up, but a burst of real rows needs the same. Each array was too small for `HeapMargin`, so the heap filled completely and the worker had to exit.
A query with 990 aggregates did not end a worker in the one rerun.

`BatchLimit` now derives the rows per batch from the columns that a graph binds and from the thread's share of the memory. Scans, exchanges, joins and cached string expressions obey it.
The warm-up skips a plan whose batches are shorter than its steps need. Growing vectors check the heap's margin by their sum, so that a wrong estimate fails a query instead of the worker.

Afterwards, both queries ran on 30,000 distinct keys without an exit or a restart. They had not finished when the runs ended after 80 s, on a machine at three times its capacity.

The cost is shorter batches for wide plans: 780 rows instead of 16,384 in this case. It was not timed. Windows still emit 1,024 groups at a time, and the peers of a `RANGE` frame are one block.
