# N165: An idle reader backdates a reference change for a failed one

- State: fixed
- Test: `SourceGapTest.appliesAReferenceChangeToNoRowOfTheBacklogIfAnotherReaderIsIdle`
- Found by: the independent test of the lifecycle fixes

**Symptom.** Queries on two streams joined one reference table. One stream was idle, and the other's query had failed. After `RESUME AFTER GAP`, about 350 rows joined a version that was written over 5 s after them.

**Cause.** The fix of N86 used the clock only if the dataflows of all readers had failed. The idle one was healthy, so the change took its old cut.

**Fix.** The clock counts if the group of any reader has no healthy dataflow.

**Cost.** While one reader has failed, a healthy reader whose event times are in the past sees a change only when it reaches the time of the statement.
