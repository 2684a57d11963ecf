# K3: Late records after a first query's look-back scan are missing

- State: fixed
- Test: `QueryStatementsTest.latestFindsTheWatermarkBeforeALookBackOfLateRecords`
- Found by: the project's own record

The watermark at a first query's start offset came from a bounded scan. If all of its records were late, the watermark was too low, and later
late records counted as rows before the start. The test's start point had a watermark that was 90 s too low.

`LatestStart` now uses a scanned point only if it is exact. Otherwise the timestamp index gives the first record that can have raised the
watermark, and the scan is repeated from there. Above 16,777,216 records, the dataflow starts at the last mark or the oldest offset instead; no test reaches that size.

Cost: on a feed whose event times trail its Kafka timestamps, the first `CREATE QUERY` scans the records of that delay. Beyond the
limit, the query reads the topic from the last mark before it shows results.
