# L7a: LOG is inexact at powers, and REGEXP_REPLACE differs from RE2

- State: fixed
- Test: `WindowExamplesTest.computesExactLogarithmsOfPowers`
- Found by: the independent test of SQL

`FLOOR(LOG(10, 1000))` was 2, because `LOG` was a quotient of two rounded logarithms. The new function compares the number with the nearest power of
the base, and returns the exponent if the quotient is on the wrong side of it. All other results keep their bits. The base 0 is now an invalid
argument instead of an overflow.

`REGEXP_REPLACE('baaac', 'a*', 'X')` was `XbXXcX`, as in Java. RE2 and DuckDB skip an empty match at the end of the previous one, and so does the
function now (`replacesNoEmptyMatchThatAdjoinsThePreviousMatch`). It has a new stored name, and stored plans keep the old function.
`RandomWorkloadTest` no longer expects the generator to reach that one, because no SQL binds to it.
