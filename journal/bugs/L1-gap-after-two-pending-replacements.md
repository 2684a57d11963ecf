# L1: A query that is suspended after two pending replacements resumes with a gap

- State: fixed
- Test: `QuerySuccessionTest.resumesAtTheSuspensionAfterTwoPendingReplacements`
- Found by: the independent test of saved state

**Symptom.** In one random run, a query lacked 7 s of `HOP` windows. Its history has two replacements 0.1 s apart, then a suspension and `RESUME`.

**Cause.** The second replacement ended the first before its switch, but the first kept its output start. The suspension then moved the end
of the publishing version below that. `RESUME` took the superseded version for the last writer, and continued from the planned switch.
The guess that a catch-up dataflow was involved was wrong.

**Fix.** `QueryLineage.listWriters` omits a version that ended before its output start, if its predecessor does not reach that start. This also
applies to a failure, and to the catalogs of 0.2.0.

**Cost.** None. There is no script; the test repeats the recorded statements.
