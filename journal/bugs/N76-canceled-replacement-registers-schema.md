# N76: A canceled replacement leaves its schema in the registry

- State: fixed
- Test: `SchemaEvolutionTest.completesAReplacementThatHasRegisteredItsSchema`
- Found by: the independent test of the fixes of statements

The fix of L4 let a statement be canceled until its commit, but a registration cannot be undone. A replacement now refuses a cancellation from its registration on.
