# F20: A replacement undoes an earlier 'state' = 'empty'

- State: fixed
- Test: `QuerySuccessionTest.countsNoRowFromBeforeAResetAgain`
- Found by: the independent test of the query lifecycle

**Symptom.** A daily total that had been reset counted the earlier rows again after the next rebuild. The tests showed the same after
`RESUME WITH ('start' = 'latest')`. A reset that was pending at a suspension was lost altogether (`keepsAResetThatWasPendingAtASuspension`).

**Cause.** The catalog did not record that a version began with empty state.

**Fix.** Each version stores the time of the last reset, and its successors inherit it. The first writer after a reset is the origin of later rebuilds.
A pending reset takes effect at its planned time after `RESUME`. For versions of 0.2.0, a reset is inferred from a gap before the
version, or from frames that began later than a rebuild would have. A reset by 0.2.0 of a running query without frames left no trace.

**Cost.** One more stored component, `StateTransfer.resetNanos`.

**Script.** It passes after the fix.
