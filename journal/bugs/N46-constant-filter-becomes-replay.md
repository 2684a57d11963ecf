# N46: A constant false filter in a union turns a preview into a replay

- State: fixed
- Test: `ReplayStatementsTest.previewsTheNewestRowsBesideAnEmptyBranch`
- Found by: the independent test of the fixes of readers

The `SELECT` returned the other branch's oldest rows and not its newest, or failed once retention had run. F33's fix gives a false constant an empty range, and `TimeAnalysis.hasTimeBound` took
that for a time bound. Now only a predicate's own, non-empty range counts, or an empty range of the whole plan. That also covers the right side of an outer join.

The script passes after the fix.
