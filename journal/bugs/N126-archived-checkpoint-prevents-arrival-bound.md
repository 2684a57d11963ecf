# N126: No arrival bound is recorded while the workers are down and the checkpoint's offset is only in the archive

- State: fixed
- Test: `FastClockTest.boundsAFutureRecordIfTheCheckpointOffsetIsOnlyInTheArchive`, `boundsAFutureRecordIfTheCheckpointOffsetIsLost`
- Found by: the independent test of the storage fixes

**Symptom.** A future record was admitted, and made 483 punctual records late.

**Cause.** `FrontierScan` read only the source topic, so it failed at every poll once retention had passed the checkpoint. One such partition blocked the bounds of all.

**Fix.** The scan falls back to the dataflow's archive. If that lacks the records too, it continues at the first retained offset, which can only move the bound's start up.
A partition whose scan fails keeps its observations and blocks no other; no test covers that part. Both tests failed before.
