# N149: A `CUMULATE` preview has filled windows that have not begun

- State: fixed
- Test: `OpenEndStatementsTest.fillsNoOverlappingWindowsThatBeginAfterTheNewestRecord`
- Found by: the independent test of the client fixes

The fix of N82 kept the windows that end within one window size of the newest record. The short windows of the next `CUMULATE` period do.

`OpenEndLimit` now takes the end of the last window that contains that record from `WindowGrid`, for every kind of window.
