# N92: A canceled CREATE QUERY leaves its schema in the registry

- State: fixed
- Test: `SchemaEvolutionTest.completesACreationThatHasRegisteredItsSchema`
- Found by: the independent test of clients

The statement ended with `57014` and created no query, but its subject kept the schema. Like a replacement, a creation can no longer be canceled once it begins the registration.
Deleting the version instead could remove one that another producer of a chosen topic uses.

**Cost.** A timeout while the registry is unreachable now gives `40003`, and the statement continues until its request ends.
