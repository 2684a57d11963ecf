# N32: A rebuild does not take effect while the primary dataflow awaits a later start

- State: open
- Test: expected failure `QueryStartTest.switchesToARebuildWhileThePrimaryAwaitsItsStart`
- Found by: the independent test of the fixes to the query lifecycle

On a replayed feed whose first query starts a day ahead, a live query runs in a catch-up dataflow (F5). Its rebuild reads all records, but the old
definition keeps publishing. `QuerySwitcher` switches only after a merge into the primary, and `DataflowMerger` proposes none before
`primary.startNanos()`. `switchesToARebuildOnAReplayedFeed` omits the first query, and passes. No fix has been tried.
