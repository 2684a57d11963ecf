# F39: `reference` prints only the rows of the newest version

- State: fixed
- Test: `ExpectedRowsTest.printsTheRowsOfEveryVersion`
- Found by: the independent test of operations

After a replacement it printed 1,689 of 4,779 rows. `ExpectedRows` ran the newest version only. It now runs the same versions as `verify`,
each with its own columns. Rows before a gap or the deletion of the topic are named as omitted on standard error.

The script that showed the bug passes after the fix.
