# N28: A reference change applies from the suspension of its only reader

- State: fixed
- Test: `ReferenceChangeTest.appliesAChangeAtTheCurrentTimeWhileItsOnlyReaderIsSuspended`
- Found by: the independent test of the lifecycle fixes

The first fix of [F21](F21-reference-update-deferred.md) caused this, and was never released. It counted a suspended query with its end, like a replaced one, so after
`RESUME`, 5,700 rows from before an `UPDATE` joined the new value. A current query counts with its dataflow's cut again, whether or not it runs.

The test failed before the change, and the reproduction passes on real processes after it.
