# N40: Long NUMERIC parameters fail beside a DECIMAL, and `LOG(10, 1e29)` is below 29

- State: open
- Test: expected failures `PreparedStatementTest.comparesWithASmallFloatThatIsSentAsNumeric`, `computesTheLogarithmOfALargePowerExactly`
- Found by: the independent test of the fixes of values

asyncpg sends 0.001 with 60 digits. Rounding to 38 significant digits leaves a scale of 40, or no digits for a product. `MathFunctions.computeLogarithm` recognizes powers with
`StrictMath.pow`, which is not always correctly rounded. No fix has been tried.
