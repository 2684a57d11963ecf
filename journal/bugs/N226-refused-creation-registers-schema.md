# N226: A refused CREATE QUERY registers its result schema

- State: fixed
- Test: `SchemaEvolutionTest.registersNoSchemaForARefusedCreation`
- Found by: the independent test of the core

The schema was registered before the checks of the source topic, the dataflow and the start. A creation now has the dry run of [N16](N16-refused-replacement-registers-schema.md) too.

**Cost.** It is planned twice if its `'format'` uses a registry, or if it names none and any table uses one.
