# N146: `ORDER BY` accepts a name that two select items have

- State: not a bug
- Test: none
- Found by: the independent test of the client fixes

In `SELECT *, -id AS id ... ORDER BY id`, the result columns are `id` and `id0`, as documented, and the rows are sorted by the one named `id`. A refusal would break `SELECT * FROM a JOIN b ON ... ORDER BY symbol`, which works with 0.2.0.
