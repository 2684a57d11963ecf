# K35: Replaced definitions stay in the catalog

- State: open
- Test: expected failure `CatalogCompactionTest.forgetsReplacedDefinitionsWhoseRecordsHaveExpired`
- Found by: the project's own record

`QueryCollector` keeps a replaced definition while its topic is in use, also after its input and its results have expired.

No fix has been written. Reading showed that removing such a definition would give wrong answers in two places:

- `QueryLineage.getOrigin` takes the first version's start, so a later replacement would silently count from a later time instead of being refused.
- `ResultWriters` derives subscription positions, and whether a query is dropped, from the old versions' IDs and columns.

Each of those needs a stored summary first.

Old versions of reference tables were part of this bug, and [are now freed](../reference-tables.md).
