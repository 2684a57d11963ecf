# N86: Reference changes during a source failure apply to earlier rows

- State: fixed
- Test: `SourceGapTest.appliesAReferenceChangeToNoRowOfTheBacklog`
- Found by: the independent test of operations

The change took the cut of the failed dataflow, so the whole backlog after the gap joined the newest version.
If all dataflows of the readers have failed, it now applies from the current time. Their topic may be gone, and `RESUME AFTER GAP` chooses a wall-clock time too.
