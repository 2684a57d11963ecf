# K35: Replaced definitions and reference versions stay in the catalog

- State: open
- Test: expected failure `CatalogCompactionTest.forgetsReplacedDefinitionsWhoseRecordsHaveExpired`
- Found by: the project's own record

`QueryCollector` keeps a replaced definition while its topic is in use, also after its input and its results have expired. No fix has been tried.
