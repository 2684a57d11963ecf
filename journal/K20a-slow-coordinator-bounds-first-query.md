# K20a: A slow coordinator's clock rejects punctual records at a table's first query

- State: open
- Test: `FastClockTest.rejectsNothingBecauseTheCoordinatorIsBehindAtTheFirstQuery`
- Found by: reading the code

On a `CreateTime` topic, `LatestStart` bounds the existing records by the coordinator's clock alone. If that is slow by more than `'max-future-skew'`, the newest of them go to the
rejected topic. The simulation confirms it. Other bounds use the later of two clocks, but no worker takes part in this statement. No fix was attempted.
