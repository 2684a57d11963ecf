# K47e: A replacement that exchanges union branches omits and repeats rows

- State: fixed
- Test: `QuerySuccessionTest.refusesToExchangeTheJoinDelaysOfBranches`, `exchangesTheWindowsOfBranchesAtACommonBoundary`, `DefinitionStatementsTest.refusesToMoveRowsBetweenBranchesWithDifferentTiming`
- Found by: reading the code

**Symptom.** From [x 5 s, y 20 s] to [y 5 s, x 20 s], x repeated 15 s of rows and y omitted them. The tests showed the same for window sizes, and session gaps had the same check.

**Cause.** Equally many branches were matched by index, so the timing seemed unchanged.

**Fix.** `BranchSignature` describes each branch's rows and values without its timing. A result can move between two branches only if both change what distinguishes
them. With different delays or sessions, that is refused. With different windows, the switch is at a common boundary.

**Cost.** Renaming the labels of two such branches takes two statements, or for windows waits for the boundary.
