# K44b: Previews, `'latest'` and queries without an archive accept a late record after an expiry

- State: fixed
- Test: `ExpiryDuringCreationTest.startsANewDataflowAtLatestAboveExpiredRecords`, `previewsNoRecordThatIsLateBecauseOfAnExpiredOne`, `excludesARecordThatIsLateBecauseOfAnUnarchivedOne`
- Found by: reading the code of [K44a](K44a-late-record-after-expiry.md)

A record was in the late topic and also in the results, because the record that made it late had expired while it waited.

| Case | Cause | Fix |
| --- | --- | --- |
| `'latest'` in a new dataflow | The scan saw only retained records | The start is above the archived records, and has their watermark and that of earlier marks |
| A preview | It took the checkpoint's watermark | It reads the archive too |
| Nothing was archived | The watermark was unknown | A scan is compared with the running reader. If it gives a lower watermark or fewer late records, the query starts at the reader's position, with the notice for skipped offsets |
| A time range | No bug: it fails (`refusesATimeRangeThatDependsOnAnExpiredRecord`) | |

The comparison needs a running reader at most 262,144 records above the first retained offset. Without one, the limit of the archive applies ([K1](K1-archive-limits.md)).

**Cost.** Those statements scan the expired part of an archive. Without an archive, the skipped offsets can include punctual records.
