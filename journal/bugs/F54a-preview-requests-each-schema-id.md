# F54a: A preview requests unknown schema IDs one at a time

- State: fixed
- Test: `CompleteAnswersTest.previewsUnframedRecordsWithoutARegistryRequestForEach`
- Found by: reading the code

A preview of 1,000 records without a registry prefix sent 1,068 requests, one after another. The fix of [F54](F54-unframed-records-stall-table.md) had not reached `PreviewSource`.

It now collects the unknown IDs of the following records, and resolves them as the coordinator does: from the listing, or 16 at a time. The cost is one more fetch per lookup.
