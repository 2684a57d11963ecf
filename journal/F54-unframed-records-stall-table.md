# F54: Plain Avro records on an avro-confluent topic stall the table

- State: partly fixed
- Test: `SchemaEvolutionTest.keepsUpWithRecordsOfEverNewSchemaIdsInABoundedCatalog`
- Found by: the independent test of connectors

5,000 records without a prefix began with the byte 0, so each named another schema ID. 304 were rejected in 30 s, while the table stalled. A reader reported 16 IDs, and each
group cost the second of confirmation and a catalog transaction.

A reader now reports up to 2,048 IDs, and the offsets that they cover. The coordinator sends 16 requests at a time. Beyond 32 missing IDs in a partition, it records the offset
range and the IDs that do exist, and merges consecutive ranges.

The first attempt shared one `java.net.http.HttpClient` between the requests. It reached about 370 requests a second against the script's HTTP/1.0 registry on a loaded machine,
and had rejected 4,323 records after 30 s. The transport now uses `HttpURLConnection`.

Cost: one stored component, and one field in the status of a partition. Each ID still takes two requests, as the manual promises, so a feed with more new IDs than the registry
can answer still falls behind.

The script still failed in both runs, with 4,448 and 3,315 records rejected after 30 s, at load averages above 20 on 8 cores. Its registry then answered `curl` 370 times a second,
so the 10,000 requests alone take 27 s, and the HTTP client was a wrong guess. Left to try: list the registry's IDs in one request, where it supports that.
`sendsFewerRequestsThanThereAreUnframedRecords` is the expected failure.

On an idle machine with 32 cores, the unchanged script passed: all 5,000 records were rejected within its 30 s.
