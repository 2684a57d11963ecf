# N223: After the last query is dropped and retention passes, a new query publishes late records

- State: partly fixed
- Test: `ExpiryDuringCreationTest.excludesARecordThatWasLateForADroppedQuery`; expected failure `excludesARecordThatWasLateBecauseOfOneThatWaitedAtTheDrop`
- Found by: the independent test of the core

**Symptom.** Ten records were both in the late topic and in the results of a later `'earliest'` query, once the record that had made them late had expired.

**Cause.** The catalog has one mark per 10 minutes, and the last checkpoint counted as a mark only while its dataflow existed. The new query began with the watermark of an earlier mark.

**Fix.** A healthy dataflow that is removed leaves its start and its last checkpoint as marks. The new query skips the retained records up to that checkpoint with a notice, as it does beside a running one.

Such a mark could lie between two of a running dataflow, and hide that it had read across the first retained offset. `StartPoints` now considers all earlier marks
(`excludesARecordThatWasLateForTheSuccessorOfADroppedQuery`).

**Cost.** Up to two marks for each removed dataflow, until retention passes them.

**Open.** A record that still waited for the watermark at the drop lies above the last checkpoint, and no position stores the watermark that it gave. A fix needs that watermark in the position topic,
and was not attempted. A stream that already has its limit of 1,100 marks gets no final ones either.
