# F55: A preview of a join exhausts the coordinator's heap

- State: fixed
- Test: `ReadMemoryTest.limitsTheOutputOfOneStep`
- Found by: the independent test of clients

A self-join of 8,000 trades produced 32 million rows in one step. The limit was tested after the step, and omitted its output.

Shorter steps would not help, because all rows can have one time. Operators and output pages already report to a reservation, so
`LocalDataflow.runWithinLimit` gives that a maximum, which also bounds exchanges. Joins and groups of stored rows use it too. A time range
checks the memory of its sort before it sorts, and batches of decoded rows end after 1 MiB.

Cost: a statement whose state and one step's output together exceed 96 MiB now fails, also with a small `LIMIT`.

The script passes after the fix: 54000, and the coordinator keeps running.
