# N71: A first query that waits for a worker accepts a record from the future

- State: fixed
- Test: `FastClockTest.makesNoRecordLateIfTheFirstQueryWaitsForAWorker`
- Found by: the independent test of the fixes of retention

The fix of K20a left the bound of existing records to `FutureRecordMonitor`. That needed a worker's clock from the last 10 s, and ignored a table with a dataflow that was not running.

The leader now keeps the last reported clocks, which it advances by its monotonic time. A dataflow without tasks and results counts like none.
A leader that has never heard from a worker still records no bound, which is part of K20.
