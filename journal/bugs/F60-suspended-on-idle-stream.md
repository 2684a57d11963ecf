# F60: On an idle stream, a suspended query can be neither replaced nor resumed from 'latest'

- State: fixed
- Test: `QuerySuccessionTest.succeedsAQueryThatWasSuspendedOnAnIdleStream`
- Found by: the independent test of the query lifecycle

**Symptom.** Both statements waited 30 s and failed with 55006.

**Cause.** They waited for the saved state, which they do not use. Tasks save it only when a step passes the suspension.

**Fix.** `StoppedWriters` waits for the saved state only if the successor loads it, and otherwise for the committed output. It does not wait for
a version that ends at its own start, which can be in the future. A successor can now run while its predecessor has yet to save, so a failure
of the query discards that unused state, and does not take the predecessor for the failed version.

**Cost.** None.

**Script.** It passes after the fix.
