# N33: Frequent updates starve one whose source is slow

- State: fixed
- Test: `SourceOutageTest.completesAnUpdateWithASlowSourceAmongFrequentOthers`
- Found by: the independent test of the fixes of tools and membership

The fix of [L4](L4-shared-queues.md) caused this, and was never released. An update that had once been slow gave way at once, so another table's idle advances displaced
`ADVANCE WATERMARK` on a source with 0.6 s of latency until it failed.

Each attempt now has a time in which nothing displaces it, which doubles from 1 s to 8 s. A source that dies during an update can delay others by as much.

The test failed before the change, and the reproduction passes on real processes after it.
