# F31: A NULL parameter loses its declared type

- State: fixed
- Test: `PreparedStatementTest.keepsTheDeclaredType`
- Found by: the independent test of readers

`COALESCE($1, lot) / 2` with a NULL of type float8 gave 3.0, and a `ClassCastException` with binary results. The parameter was bound as a
plain `NULL`, and `reconcileColumn` then kept the described type for values of another.

A NULL now gets the cast of [F30](F30-numeric-parameter-integer-division.md). `reconcileColumn` lists the conversions that keep a value,
where it listed some that do not.

The tests failed before the change, and the reproduction passes on real processes after it.
