# N225a: `'earliest'` and `'latest'` can begin with a partial window

- State: partly fixed
- Test: `ExpiredStartTest.omitsThePartialWindowsOfAnEarliestQuery`, `omitsTheWindowsUpToThePresentInAnUnreadEmptyTopic`, `omitsThePartialWindowAfterSomeLateFirstRows`; expected failure `omitsThePartialWindowAfterManyLateFirstRows`
- Found by: the fix of N225

A query with windows from `'earliest'` committed the windows that retention had cut. It now starts [above an estimate](../expired-starts.md) of the lost rows.

**Open.** The estimate is too low if the first 100 retained rows of a partition are late, and no query has read the lost ones. For `'latest'`, all retained rows must be.
The proven bound has no such case. But in a new table on a `CreateTime` topic it is often the present, and `'earliest'` would then omit every retained window, as the refusals in
`ExpiredStartTest.refusesAStartIfTheFirstRetainedRowsAreLate` show.
