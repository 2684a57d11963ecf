# N16: A refused replacement registers its schema

- State: fixed
- Test: `SchemaEvolutionTest.registersNoSchemaForARefusedReplacement`
- Found by: the independent test of clients and connectors

The subject's latest version is then one that no query writes. `QueryCreation.replaceQuery` registers the schema before the checks of
`QueryReplacement` and `QuerySuccession`.

**Fix.** The replacement of a query with a registry first runs on a copy of the catalog, which only checks the schema's compatibility. A fault or a cancellation
between the registration and the transaction can still leave the version, because the registry takes no part in Kafka's transactions.

A `CREATE QUERY` that was refused late, as during a registry outage, left its empty result topic. It now removes it (`leavesNoTopicForACreationThatARegistryOutageRefuses`).

**Changed test.** The expected failure expected an ID that was one too low, so it failed with the fix too. It now compares with the ID before the statement, and fails without the fix.

**Cost.** Such a replacement is planned twice.
