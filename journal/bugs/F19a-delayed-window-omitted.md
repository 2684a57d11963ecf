# F19a: A replacement omits a window whose result a join delays

- State: fixed
- Test: `QuerySuccessionTest.omitsNoWindowThatAJoinHolds`
- Found by: the review of all cuts for F19

**Symptom.** Ten-second bars were the left input of an `ASOF` join with a delay of 3 s. After a replacement with five-second bars, or with the
same SQL and `'state' = 'empty'`, the rows of the last bar before the switch were in no result.

**Cause.** The switch was at a window boundary, but versions divide the output by result time, and the join still held that bar.

**Fix.** A window's boundaries are moved by the delay of the joins after it. A version with empty state starts early enough to fill such a window.

**Cost.** A change of windows is refused if the changed branches have delays that leave no common boundary.
