# N129: Refreshes of a small reference table use up its memory limit

- State: fixed
- Test: `ReferenceMemoryTest`
- Found by: the independent test of the storage fixes

The limit of [N115](N115-reference-rows-exhaust-heap.md) refused the 38th reload of 20,000 joined rows with heaps of 400 MiB, and the 19th `UPDATE` of a table that no query joined.

- A table that no query joins now drops its obsolete rows. Earlier versions that an edit will free are deducted from the limit, up to a quarter of it.
- An edit that deletes all rows is recorded as a reload, without a second copy of them.
- The rows before a reload are held as byte arrays, in a fifth of the heap if their values are short.

A joined table still keeps every version, and so reaches the limit eventually. That remains open as K35. Forgetting would not have helped in this case, where retained records join every version.
