# F54: Plain Avro records on an avro-confluent topic stall the table

- State: partly fixed
- Test: `SchemaEvolutionTest.rejectsALargeBurstOfUnframedRecordsWithinSeconds`; expected failure `sendsFewerRequestsThanThereAreUnframedRecordsWithoutAListing`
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
so the 10,000 requests alone take 27 s, and the HTTP client was a wrong guess.

On an idle machine with 32 cores, the unchanged script passed: all 5,000 records were rejected within its 30 s. On the same kind of machine under load, it failed twice, at 6417b974 and 660fcc76, and passed at the latter once the load had fallen.

From 64 unknown IDs on, the coordinator now lists the registry's schemas instead, twice and a second apart. That decides the reported IDs, and every ID more than a million above the listed ones up to the partition's end. So a burst
costs one delay of a second: the test rejects 40,000 records within 5 s, and failed before. Access rules can filter a listing, so it is used only if it has every schema that the table has stored,
and if the 16 lowest other IDs do not exist (`rejectsNoRecordWhoseSchemaAListingOmits`). The listing was tested against mocks, not against a real registry.

A registry without a listing, such as the script's, is as slow as before. Its answer about one ID says nothing about another, so each skipped request could reject a valid record.

At load averages of 21 to 28 on 8 cores, the unchanged script still failed, with 2,560 of 5,000 records rejected after 30 s. A copy whose registry lists its schemas rejected 100,000 within its 20 s, and ended with a latency of 0.8 s.

[K29](K29-ever-new-schema-ids.md) shows why that case has no fix.
