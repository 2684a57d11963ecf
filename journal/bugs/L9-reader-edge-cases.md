# L9: Ranges are empty after a topic is replaced, and subscriptions end early or with the wrong error

- State: fixed
- Test: `CompleteAnswersTest.refusesARangeFromBeforeTheTopicWasCreatedAgain`
- Found by: the independent test of readers

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| A range or `EXPLAIN RESULT` was empty after `RESUME AFTER GAP` on a new topic | Its offsets start at 0, so nothing seemed removed. `SourceGap.sourceReplaced` records it, and a range that begins before the gap's end fails. That was not enough for `EXPLAIN RESULT` and `COMPARE QUERY`: any gap removes the earlier versions, so they now refuse those times. | above |
| A range omitted compacted records (found with the first) | Its fetches now require all records, as a dataflow's do. | `refusesARangeWithACompactedRecord` |
| A range omitted records after one 40403 of a lagging registry | It now asks again after a second, as `SchemaRecorder` does. | `asksTheRegistryAgainBeforeOmittingARecord` |
| `42704` preceded the last rows | An empty fetch counted as the end while a marker was delayed. The reader must now reach the high watermark. | `ChangedResultsTest.returnsRowsWithADelayedMarkerBeforeReportingADrop` |
| A position was refused when only a marker had expired | Positions now skip the markers that were fetched with the row. | `resumesAfterOnlyAMarkerHasExpired` |
| `55000` after `PURGE` | A failed fetch from a dropped query's deleted topic now gives `42704`. | `reportsAPurgeAsADrop` |

Cost: a gap that an earlier release stored does not say whether the topic was replaced, so it counts as if it was. A position is still refused
if a fetch ended between a row and its marker, and retention ends after that marker.
