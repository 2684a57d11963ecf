# N12: A schema that the catalog has is recorded as missing

- State: fixed
- Test: `RegistryClientTest.neverRecordsAStoredSchemaAsMissing`
- Found by: an independent test of the clients and connectors

After a registry failed over to a lagging replica and a worker restarted, a running count fell from 288 to 89, and the 200 records were in no side output.

A reader's status can be older than the catalog. The coordinator requested an ID that it had just stored for another partition, and recorded the answer "not found" for
offsets that the reader had accepted meanwhile. The replay rejected them.

The transaction now drops each such entry against the catalog that it changes. The offset ranges of [F54](F54-unframed-records-stall-table.md) take their known IDs from the same
catalog. Entries that 0.2.0 stored remain, because they cannot be told from those of a schema that was registered late. The script passes.
