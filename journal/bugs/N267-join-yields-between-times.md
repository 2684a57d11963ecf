# N267: A join yields only between two event times

- State: open
- Test: none
- Found by: a first version of `CostlyQueryTest.findsAQuadraticJoinByItself`, whose rows all had one time

A join continues a key from an event time, so all pairs of the rows with one key and one time are formed in one call. A [stop](../query-isolation.md) takes effect only after it. With coarse timestamps, a quadratic join
can therefore delay the other queries until it reaches the limit of pairs per step, which then fails it without a restart. A fix would continue from a row, or let the join test for a stop in `JoinOutput.countPairs`.
