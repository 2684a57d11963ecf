# F41: `bullpen test` ignores an expected row of NULLs

- State: fixed
- Test: `TestCommandTest.expectsSavedRowsThatResemblePaddingOrTheHeader`
- Found by: the independent test of the operator's tools

`--save` wrote such a row, and `--expected` skipped it as a spreadsheet's padding, as `COPY` does. So a right query failed, and a wrong one passed.

In an expected file, every record with the header's field count is now a row. So is one whose values equal the column names, which was refused as
a repeated header. Input files are read as before, because a row of NULLs has neither an event time nor a key.

The script that showed the bug passes after the fix.
