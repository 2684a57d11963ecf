# N128: The catalog's snapshot ends a coordinator with large reference tables

- State: fixed
- Test: `CatalogCompactionTest.splitsTheReferenceRowsOfASnapshotAndIgnoresAnIncompleteOne`, `ReferenceMemoryTest.countsTheBytesOfNonAsciiText`
- Found by: the independent test of the storage fixes

A coordinator with 400 MiB accepted 60,000 rows of 1,000 Japanese characters, and ran out of heap at the next snapshot. It held the catalog's JSON in several copies,
and so did a node that started from a snapshot. The limit of [N115](N115-reference-rows-exhaust-heap.md) also counted one byte for every character.

Reference rows above 2 MiB are now written and read in parts, each in its own Kafka transaction, so lease renewals continue. They count only if the rest of the catalog follows them.
A text counts with the larger of its sizes in the heap and in UTF-8.

**Cost.** Catalog format 3 has a further kind of record, and fewer rows of non-ASCII text fit.
