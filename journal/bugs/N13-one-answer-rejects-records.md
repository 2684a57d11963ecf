# N13: One "not found" answer rejects valid records

- State: fixed
- Test: `SchemaEvolutionTest.rejectsNoRecordWhoseSchemaEitherLookupFinds`
- Found by: an independent test of the clients and connectors

With two new IDs and one lagging replica, each lookup found one schema, and 100 of 200 valid records were rejected. The confirmation requested all IDs again, and discarded the
first result. It now requests only the missing ones, and records what either lookup found. The script passes.
