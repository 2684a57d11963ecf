# N64: `verify` passes output that it could not compare

- State: fixed
- Test: `OutputVerifierTest.failsIfAnOpenTransactionHidesStoredOutput`
- Found by: an independent test of the operator's tools

At its timeout, `TopicComparison.checkRemainder` ignored the records behind an open transaction, among them a committed duplicate. A selected query that lacks results since a failure was named, but also left the exit status at 0.

Both are now comparison errors, which fail the verification (`OutputVerifierTest.failsIfASelectedQueryCannotBeCompared`).

Other omissions are named and keep the status 0, because no compared query needs that output: rows before a recorded gap, queries created during the verification, side records from before
the compared queries' input, and expired offsets of a topic that still has every required record. Needed input or output that has expired fails, as before.

The script that showed the bug passes after the fix.
