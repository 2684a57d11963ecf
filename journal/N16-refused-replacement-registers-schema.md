# N16: A refused replacement registers its schema

- State: open
- Test: expected failure `SchemaEvolutionTest.registersNoSchemaForARefusedReplacement`
- Found by: the independent test of clients and connectors

The subject's latest version is then one that no query writes. `QueryCreation.replaceQuery` registers the schema before the checks of
`QueryReplacement` and `QuerySuccession`. No fix has been tried; a trial run, as `apply` makes one, would find most refusals first.
