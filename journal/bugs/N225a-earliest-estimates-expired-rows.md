# N225a: `'earliest'` and `'latest'` can begin with a partial window

- State: partly fixed
- Test: `ExpiredStartTest.omitsThePartialWindowsOfAnEarliestQuery`, `omitsTheWindowsUpToThePresentInAnUnreadEmptyTopic`, `omitsThePartialWindowAfterSomeLateFirstRows`; expected failure `omitsThePartialWindowAfterManyLateFirstRows`
- Found by: the fix of N225

A query with windows from `'earliest'` committed the windows that retention had cut. It now starts [above an estimate](../expired-starts.md) of the lost rows.

**Open.** The estimate is too low if the first 100 retained rows of a partition are late, and no query has read the lost ones. For `'latest'`, all retained rows must be.
The proven bound has no such case. But in a new table on a `CreateTime` topic it is often the present, and `'earliest'` would then omit every retained window, as the refusals in
`ExpiredStartTest.refusesAStartIfTheFirstRetainedRowsAreLate` show.

The estimate is also too low if deleted rows were dated ahead of the remaining ones. Of 120 random histories with future records, deletions and kills, 3 had such a partial first window. Each had deleted records
within a minute of their arrival. No timestamp start had one. Expected failure: `ReplayedFeedTest.omitsThePartialWindowOfDeletedFutureRecords`.
