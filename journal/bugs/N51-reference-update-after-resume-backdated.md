# N51: A reference change just after RESUME applies from the suspension

- State: fixed
- Test: `ReferenceChangeTest.appliesAChangeAtTheCurrentTimeWhileItsOnlyReaderResumes`
- Found by: the independent test of the core

5,700 rows from before an `UPDATE` joined its value, because the only reader was in a catch-up dataflow, whose cut was the suspension.

A change now takes the cut of all dataflows in a reader's group. That covers every reader that is catching up, whether it was resumed, replaced or started in the past.

**Cost.** Such a change also holds the primary dataflow, and no longer reaches the history that a replay has yet to read.

**Script.** It passes after the fix.
