# N25: `apply --prune` cannot turn a view into a query of the same name

- State: fixed
- Test: `ApplyStatementTest.turnsAViewIntoAQueryOfTheSameName`, `changesTheKindOfAnObjectThatOthersRead`
- Found by: the independent test of operator tools

Every run fails with `view "selected" already exists`. `ProjectDiff` treats a name as declared whatever its kind, so it never drops the old
object.

**Fix.** With `--prune`, an object whose name the files give to another kind is dropped before anything is created. Other drops still come last.
