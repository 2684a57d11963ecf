# N221: A new query omits retained rows while a truncation has failed another dataflow of its stream

- State: fixed
- Test: `SeveralStreamsTest.refusesANewDataflowOnlyOnTheStreamWhoseTruncationHasFailedAJoin`, `SourceGapTest.omitsNoRowSilentlyInAQueryThatPrecedesTheDetectionOfATruncation`, `UnnoticedTruncationTest`
- Found by: the independent test of the core

**Symptom.** A truncation of `a` had failed a union of `a` and `b`. A new query of `a` alone, with a `'start'` time, had 200 of 300 rows and no error.

**Cause.** It began at a mark of the truncated records. The probe of [N150](N150-idle-truncation-misleads-start.md) ran only on a table without dataflows, and a dataflow with a further stream prevented no new one.

**Fix.** The statement probes the read positions in that stream of each dataflow that has failed or does not run. While the workers were down, a query had 210 of 300 rows. After a truncation it fails with `55000` and names `RESUME AFTER GAP`, and a time range ignores the marks.

**Cost.** One probe for each of those dataflows in such a statement.

**Two further cases** were then reproduced in the simulation. Before a running reader has noticed the truncation, a new dataflow now probes its positions from the position topic, and is refused.
After a query was dropped while a dataflow that had read less remains, the statement probes the removed one's positions and deletes the marks. It keeps the other history, which that dataflow may have used.
