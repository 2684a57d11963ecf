# F30: A whole NUMERIC parameter divides as an integer

- State: fixed
- Test: `PreparedStatementTest.keepsTheDeclaredType`, `keepsTheDeclaredTypeInAnUpdate`, `keepsTheInferredType`
- Found by: the independent test of clients

`7 / $1` with the NUMERIC 2 gave 3, also in `UPDATE` and `CREATE QUERY`. Parameters are bound by writing literals into the text, and the
literal 2 is an INT. A small BIGINT overflowed as an INT for the same reason, and so did a parameter whose type was inferred.

`ParameterLiterals.formatOperand` now writes a cast wherever the literal alone has another type. The text remains the carrier, because
`CREATE QUERY` stores it. Some positions of the grammar take no expression, such as `LIMIT` and `INTERVAL`. Listing the positions that
need the cast was the first idea, but an omission there gives a wrong answer, while an omission from the opposite list,
`SqlScript.findLiteralParameters`, gives a syntax error.

The parameter cases of L7 were fixed with it. A negative value is parenthesized, so `$1::text` accepts -5. `FLOAT(53)` is a type. A NUMERIC
is rounded to 38 digits, because asyncpg sends 100.1 with 48.

A query that was created with such a parameter has stored `/ 2`, and nothing distinguishes it from one that was written so. The changelog has the step.

The tests failed before the change, and the reproduction passes on real processes after it.
