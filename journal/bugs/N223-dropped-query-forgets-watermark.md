# N223: After the last query is dropped and retention passes, a new query publishes late records

- State: fixed
- Test: `ExpiryDuringCreationTest.excludesARecordThatWasLateForADroppedQuery`, `excludesARecordThatWasLateBecauseOfOneThatWaitedAtTheDrop`, `WaitingSideOutputTest.endsThePassWithTheLastQuery`, `CatalogCompactionTest.thinsTheMarksForThoseOfARemovedDataflow`
- Found by: the independent test of the core

**Symptom.** Ten records were both in the late topic and in the results of a later `'earliest'` query, once the record that had made them late had expired.

**Cause.** The catalog has one mark per 10 minutes, and the last checkpoint counted as a mark only while its dataflow existed. The new query began with the watermark of an earlier mark.

**Fix.** A healthy dataflow that is removed leaves its start and its last checkpoint as marks. The new query skips the retained records up to that checkpoint with a notice, as it does beside a running one.

Such a mark could lie between two of a running dataflow, and hide that it had read across the first retained offset. `StartPoints` now considers all earlier marks
(`excludesARecordThatWasLateForTheSuccessorOfADroppedQuery`).

A record that still waited for the watermark at the drop lies above the last checkpoint. Each read position now has its watermark, and is committed with the side outputs. It becomes a third mark,
also for a side-output pass. That mark has no counts, so `audit` omits it. A stream that has its 1,100 marks thins them to make room.

**Cost.** Up to three marks for each removed dataflow, until retention passes them. Positions of earlier releases have no watermark.
