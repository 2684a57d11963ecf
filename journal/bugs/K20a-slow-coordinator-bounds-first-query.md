# K20a: A slow coordinator's clock rejects punctual records at a table's first query

- State: fixed
- Test: `FastClockTest.rejectsNothingBecauseTheCoordinatorIsBehindAtTheFirstQuery`
- Found by: reading the code

On a `CreateTime` topic, `LatestStart` bounded the existing records by the coordinator's clock alone.

The statement now records no bound. Its start points already precede every undecided record, so the reader asks for one, with two clocks. Workers also report their time in the answer to
a probe. The first query's scan, the end of a gap and the bounds of [K20](K20-future-record-read-late.md) use the later of their median and the coordinator's clock.

A fast record just before the first query is now read, and so reaches the rejected topic. `FastClockTest.startsNewQueriesAtThePresent` therefore expects exactly two rejections instead of one.
