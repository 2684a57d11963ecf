# N11: An added column changes what the name of a running query means

- State: fixed
- Test: `DefinitionStatementsTest.keepsTheMeaningOfAQueryWhoseNameAnAddedColumnHas`
- Found by: an independent test of the clients and connectors

After `ADD COLUMN notional`, a new reader of `SELECT *, quantity * 2 AS notional` got NULL instead of 20. An added column also hid an alias in `QUALIFY`, and made a name ambiguous.
The SQL of a query was bound against today's columns, and the catalog does not record which ones it saw.

`QueryBindings` tries the column counts that its streams have had, newest first, and takes the first under which its published columns have the stored plan. So a `*` still gains
harmless columns, as documented, and queries of 0.2.0 are covered without a stored field.

Cost: the first statement after `ADD COLUMN`, or on a new leader, binds each query of such a stream once more. The script passes.
