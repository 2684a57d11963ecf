# N46: A constant false filter in a union turns a preview into a replay

- State: open
- Test: expected failure `ReplayStatementsTest.previewsTheNewestRowsBesideAnEmptyBranch`
- Found by: the independent test of the fixes of readers

The `SELECT` returns the other branch's oldest rows and not its newest, or fails once retention has run. F33's fix gives a false constant an empty range, and `TimeAnalysis.hasTimeBound` takes
that for a time bound. No fix has been tried.
