# N25: `apply --prune` cannot turn a view into a query of the same name

- State: open
- Test: expected failure `ApplyStatementTest.turnsAViewIntoAQueryOfTheSameName`
- Found by: the independent test of operator tools

Every run fails with `view "selected" already exists`. `ProjectDiff` treats a name as declared whatever its kind, so it never drops the old
object. No fix has been tried. The drop must precede the creation, while the other drops come last.
