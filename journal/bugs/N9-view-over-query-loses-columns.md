# N9: After ADD COLUMN, a view over a SELECT * query loses its column list

- State: fixed
- Test: `DefinitionStatementsTest.hidesAnAddedColumnFromAViewOverAQuery`
- Found by: an independent test of the core

A view `mirrored (seller, buyer, ts)` over a `SELECT *` query gave the columns under their underlying names once the stream had a fourth, so a new query read
the buyer as the seller. The query inside the view saw all columns, and on a wrong count the binder silently dropped the view's names.

A query inside a view now sees the view's columns. If it was replaced and names a later column, it sees all of them, as before. A view whose count still
differs is an error, and a replacement that would cause that is refused. The script passes.
