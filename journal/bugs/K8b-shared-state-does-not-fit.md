# K8b: Queries stay `failing` if all of them share the state that does not fit

- State: fixed
- Test: `MemoryLimitTest.failsAllQueriesIfTheyShareTheStateThatDoesNotFit`
- Found by: reading the code for K8

`QueryIsolation` treated a failure that all queries share as the dataflow's, and restarted it without end. Each restart exhausted the worker's memory again.

A lack of room now fails all of those queries, as it does a single one, and each keeps the state. The cost is one copy of the shared state for each query, and a `RESUME` for each once there is room. There is no script.
