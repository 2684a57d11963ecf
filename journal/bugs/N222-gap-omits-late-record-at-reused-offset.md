# N222: After RESUME AFTER GAP, a late record at a truncated offset is in no side output

- State: fixed
- Test: `SourceGapTest.reportsALateRecordAtATruncatedOffsetOnceAQueryReadsIt`
- Found by: the independent test of the core

The gap recorded the side outputs of all offsets below the old read position as committed, although other records had some of them. A query with an earlier start read such a late record and dropped it.
The successors now begin to read at the last retained mark before the truncation, and report such records themselves. That costs a replay of up to 10 minutes of records.

**Failed attempt.** Only releasing those side outputs left the successors at the old position with too low a watermark, so they took late records above it for accepted ones (`reportsEveryLateRecordOfARefill`).
