# N222: After RESUME AFTER GAP, a late record at a truncated offset is in no side output

- State: fixed
- Test: `SourceGapTest.reportsALateRecordAtATruncatedOffsetOnceAQueryReadsIt`
- Found by: the independent test of the core

The gap recorded the side outputs of all offsets below the old read position as committed, although other records had some of them. A query with an earlier start read such a late record and dropped it.
They now count as committed only below the truncation, as on a table without queries ([N150](N150-idle-truncation-misleads-start.md)).
