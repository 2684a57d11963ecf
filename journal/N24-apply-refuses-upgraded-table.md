# N24: After an upgrade from 0.1.0, `apply` refuses an unchanged table with a quoted column

- State: open
- Test: none yet
- Found by: the independent test of operator tools

A table of 0.1.0 matches a quoted column's field in any case, and today's parser gives it an exact path. `TableDiff.compareColumns` sees a
changed definition, and refuses the directory. The cause was read in the code, and no fix has been tried.
