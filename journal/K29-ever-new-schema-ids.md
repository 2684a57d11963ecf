# K29: Garbage with ever new registry IDs holds the watermark and grows the catalog

- State: partly fixed
- Test: `SchemaEvolutionTest.keepsUpWithRecordsOfEverNewSchemaIdsInABoundedCatalog`
- Found by: reading the code

This is [F54](F54-unframed-records-stall-table.md). The test sends 500 such records a second, and checks that the catalog stays small and that a replay rejects the same records after one
of their IDs has been registered. The registry's request rate limits the table only if it cannot list its schemas.
