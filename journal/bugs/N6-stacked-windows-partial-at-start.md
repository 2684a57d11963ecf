# N6: A window over other windows is partial at the start

- State: fixed
- Test: `FirstWindowsTest.omitsExactlyTheWindowsThatCanLackARow`
- Found by: an independent test of the core

A minute over `HOP` results had 1 of 6 samples, because the inner windows that began before the start were omitted and the outer one was kept. An inner `TUMBLE`
that is not aligned with the start had the same defect. The outer window must now start at or after the end of the last omitted inner one. N5 describes the fix.

The script passes after the fix.
