# K15: 'latest' trusts the coordinator's clock

- State: fixed
- Test: `QueryStartTest.startsAboveTheNewestEventWhenTheClockIsSetBack`
- Found by: the project's own record

For 5 s after a scan had found a live stream, the clock replaced the scan. A clock that was set back by 5 minutes extended that period,
and the test's query started 10 s below the newest event.

The shortcut is removed. On a `CreateTime` topic the scan itself also passed over records that were too far ahead of the clock. It now uses the newest
time that a reader has accepted, if that is later. In the simulation, statements had the true time instead of their process's clock, which is corrected.

`QueryStatementsTest.latestUsesTheClockOnALiveStream` asserted that no fetch occurs. It is now `latestScansTheNewRecordsOfALiveStream`, with the same check of the start.

The arrival bound of a stream's first query still has only the coordinator's clock, as docs/semantics.md says.

Cost: on a live feed, each batch of `CREATE QUERY` scans the records since the last one, at most 262,144. Its time was not measured.
