# N24: After an upgrade from 0.1.0, `apply` refuses an unchanged table with a quoted column

- State: fixed
- Test: `ApplyStatementTest.acceptsAColumnAsAnEarlierReleaseStoredIt`
- Found by: the independent test of operator tools

A table of 0.1.0 matches a quoted column's field in any case, and today's parser gives it an exact path. `TableDiff.compareColumns` saw a
changed definition, and refused the directory. `StoredColumns` now accepts that translation of a top-level field, as for N38.

Cost: `apply` reports no change if a file only adds quotes to a column's name, and the column goes on matching in any case.
