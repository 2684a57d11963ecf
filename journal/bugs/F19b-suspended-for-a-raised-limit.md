# F19b: A query is suspended for a limit that a statement has just raised

- State: fixed
- Test: `RandomSuccessionTest.givesEachSourceRowOneResultInEachBranch`
- Found by: seed 86 of the simulation test that was written for F19

**Symptom.** After a replacement had set `'max-state' = 'unlimited'`, the query was suspended because "'max-state' is 1 bytes".

**Cause.** The coordinator acted on a heartbeat that was measured under the old limit.

**Fix.** A report names the limit under which it was measured, and counts only while the query has that limit. A suspension is also abandoned if the limits change before its cut.

**Cost.** One more field in a heartbeat that reports a violation.
