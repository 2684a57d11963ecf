# N92: A canceled CREATE QUERY leaves its schema in the registry

- State: open
- Test: expected failure `SchemaEvolutionTest.completesACreationThatHasRegisteredItsSchema`
- Found by: the independent test of clients

The statement ends with `57014` and creates no query, but its subject keeps the schema. No row is affected.

No fix was tried. Preventing the cancellation from the registration on, as for a replacement, would also prevent it while the statement waits for an unreachable registry or source.
Deleting the version could remove one that another producer of a chosen topic uses.
