# N216: An interval's factor is refused if the same parameter also meets a `DECIMAL` or `DOUBLE`

- State: fixed
- Test: `CompleteAnswersTest.infersATypeAndAWholeSampleThatSuitEveryUse`
- Found by: the independent test of the client fixes

The fix of N212 let any other use decide the type, and so its fractional sample, which an interval's count refuses. `SUM(notional) / $1 ... WHERE t > ... - $1 * INTERVAL '1 hour'` failed for every value.

Such a parameter is now `numeric` with a whole sample. If another use requires an integer, its first use decides, as before N181 and N212.
