# F61: apply cannot replace a failed query

- State: fixed
- Test: `QuerySuccessionTest.replacesAFailedQueryInADryRun`
- Found by: the independent test of the operator's tools

**Symptom.** Each run waited 30 s and failed with "is still storing its results".

**Cause.** The trial run waited for a checkpoint of a version that exists only in its copy of the catalog. Its copy of the status never changes
either, so a query that had just been suspended had the same effect.

**Fix.** A dry run waits for no progress. It still checks the windows and the retention of a rebuild, and the saved state if that exists.

**Cost.** None.

**Script.** It passes after the fix.
