# N45: A query that starts above every compacted record fails

- State: open
- Test: none yet
- Found by: the independent test of the fixes of gaps and the archive

F9's fix checks every skipped offset. Without an earlier mark, a query with a past `'start'` reads from the first retained offset, and so fails on compacted offsets whose rows it would have
dropped. 0.2.0 gave the right rows here, but wrong ones for an earlier start, so that fix stays. No fix has been tried. `QueryPlacement.startFromMarks` could treat compacted offsets like expired ones.
