# N83: RESUME AFTER GAP after a truncation changes the outcome of retained records

- State: fixed
- Test: `SourceGapTest.keepsTheOutcomesOfRecordsThatSurviveATruncation`
- Found by: the independent test of operations

**Symptom.** A later `'earliest'` query lacked 100 accepted records from before an `ADD COLUMN`, and counted 20 that an advance had made late.

**Cause.** A truncation was treated like a new topic, so the stream lost its advances, marks, arrival bounds and schema offsets.

**Fix.** A binary search over leader epochs finds where each partition was truncated, and the history is cut there. Advances move down only to the current end, because one may have followed the truncation.
The queries restart with the watermark of the last surviving mark or checkpoint, which is a lower bound.

**Cost.** One small fetch for each halving of a truncated partition.
