# N2: Changing the size of windows that a join delays omits or repeats windows

- State: fixed
- Test: `QuerySuccessionTest.omitsNoWindowThatAJoinHolds`
- Found by: the independent test of the core

**Symptom.** From 60 s to 5 s, the rows of 55 s were in no bar. From 5 s to 60 s, they were in two.

This is the bug of [F19a](F19a-delayed-window-omitted.md), found independently. That file has the cause, the fix and the cost.

**Script.** It passes after the fix.
