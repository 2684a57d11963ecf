# N146: `ORDER BY` accepts a name that two select items have

- State: not a bug
- Test: none
- Found by: the independent test of the client fixes

In `SELECT *, -id AS id ... ORDER BY id`, the result columns are `id` and `id0`, as documented, and the rows are sorted by the one named `id`. A refusal would break `SELECT * FROM a JOIN b ON ... ORDER BY symbol`, which works with 0.2.0.

N123 compares explicit aliases by their syntax, so it also refuses `r.id AS z, id AS z ... ORDER BY z`. Its message says to rename one.
