# K35: Replaced definitions and reference versions stay in the catalog

- State: open
- Test: expected failure `CatalogCompactionTest.forgetsReplacedDefinitionsWhoseRecordsHaveExpired`
- Found by: the project's own record

`QueryCollector` keeps a replaced definition while its topic is in use, also after its input and its results have expired.

No fix has been written. Reading showed that removing such a definition would give wrong answers in three places:

- `QueryLineage.getOrigin` takes the first version's start, so a later replacement would silently count from a later time instead of being refused.
- `ResultWriters` derives subscription positions, and whether a query is dropped, from the old versions' IDs and columns.
- A new query with a past `'start'`, on any stream, joins old reference rows. Collapsing them needs a recorded limit below which such a start is refused.

Each of those needs a stored summary first.

Old reference rows count toward the memory limit, so changes of a joined table are eventually refused with `54000`; see [N129](N129-reference-history-blocks-changes.md).
