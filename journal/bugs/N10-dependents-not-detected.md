# N10: A query with a newly ambiguous name no longer protects its functions and views

- State: fixed
- Test: `DefinitionStatementsTest.protectsTheDependenciesOfAQueryThatAnAddedColumnMakesAmbiguous`
- Found by: an independent test of the core

After `ADD COLUMN` made a name in a running query ambiguous, its function could be replaced or dropped. `Dependents` binds each definition that mentions the
changed name with and without the change, and passed one that did not bind before.

Such a query now binds with its earlier columns, as [N11](N11-added-column-changes-read-query.md) describes. A definition that still does not bind blocks the change, unless the change makes it bind to its stored plan or columns again. So the ambiguous query can be corrected while
others read it. Cost: an invalid definition that only mentions the name, for example as an alias, also blocks the change until it is corrected. The script passes.
