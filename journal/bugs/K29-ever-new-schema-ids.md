# K29: Garbage with ever new registry IDs holds the watermark and grows the catalog

- State: partly fixed
- Test: `SchemaEvolutionTest.keepsUpWithRecordsOfEverNewSchemaIdsInABoundedCatalog`; expected failure `keepsUpWithEverNewSchemaIdsWithoutAListing`
- Found by: reading the code

This is [F54](F54-unframed-records-stall-table.md). The test sends 500 such records a second, and checks that the catalog stays small and that a replay rejects the same records after one
of their IDs has been registered. The registry's request rate limits the table only if it cannot list its schemas.

No fix exists for that case. Two registries that differ in one ID answer every other request alike, and the record with that ID is valid under only one. So each new ID needs a request, and the watermark
must wait for it, because a valid record can have any time. The expected failure sends 500 IDs a second to a registry that answers in 50 ms. The same feed passes with a listing.
