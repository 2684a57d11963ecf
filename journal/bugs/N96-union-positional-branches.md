# N96: A replacement that moves a union branch to another position repeats or omits rows

- State: fixed
- Test: `DefinitionStatementsTest.refusesToMoveABranchWhoseLabelsRecurInAnotherColumn`, `refusesToMoveRowsBetweenBranchesWithDifferentTiming`, `QuerySuccessionTest.exchangesTheWindowsOfBranchesAtACommonBoundary`
- Found by: the independent test of the core

**Symptom.** From windows [a 2 s, b 60 s] to [b 2 s, a 60 s], 30 rows were in two windows and 30 in none.
From join delays [X 5 s, A 20 s] to [A 5 s, Z 20 s], 15 left rows were omitted.

**Cause.** Branches were matched by index. [K47e](K47e-exchanged-branches.md) fixed both reported cases, but compared the values that distinguish
two branches without their columns. So it accepted a change of the labels from [(1, 1), (2, 1)] to [(2, 1), (2, 2)], and an exchange of branches that also added or reordered columns.

**Fix.** `CutTimes` also compares those values by column name. Indexes count only if, of any two branches with different timing, one keeps what
distinguishes it. Otherwise windows switch at a common boundary, and different delays or sessions are refused.

**Cost.** That of K47e.
