# N40: Long NUMERIC parameters fail beside a DECIMAL, and `LOG(10, 1e29)` is below 29

- State: fixed
- Test: `PreparedStatementTest.multipliesByAFloatThatIsSentAsNumeric`, `computesTheLogarithmOfEveryPowerOfTenExactly`
- Found by: the independent test of the fixes of values

asyncpg sends 0.001 with 60 digits. Rounding to 38 significant digits left a scale of 40, or no digits for a product. A `numeric` of over 38 digits that is exactly a double is now rounded to 20,
with an odd last digit, so that it compares with shorter numbers as in PostgreSQL. The shortest form of the double would change `100.10 > $1` for 100.1. A value that fits a `DECIMAL` is never
rounded, so the product with a float above about a million can still report an overflow.

`LOG` recognized powers with `StrictMath.pow`, which is not always correctly rounded. Within one ulp of it, the engine and the reference now compute the power in decimal.

The script passes after the fix.
