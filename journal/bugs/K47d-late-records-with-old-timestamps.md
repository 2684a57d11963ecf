# K47d: Late records before a first query's start are missing on a CreateTime topic

- State: fixed
- Test: `QueryStatementsTest.latestFindsTheWatermarkBeforeLateRecordsWithOldTimestamps`
- Found by: a comparison of the docs with the promises

[K3](K3-inexact-start-watermark.md) fixed the documented case, but took a scanned watermark as exact on the assumption that Kafka timestamps never decrease.
A producer that stamps records with their event times breaks that with each late record. After a long run of them, the test's start point had a watermark that was 88 s
too low, so later late records counted as rows before the start.

The scan for a start point now always asks the timestamp index whether a skipped record can have raised the watermark. A first test passed by accident,
because equal timestamps leave the estimate 1 ms short.

**Cost.** One more lookup for a table's first query.
