# N143: A later `$1::date` removes the time from an earlier use of `$1`

- State: fixed
- Test: `CompleteAnswersTest.keepsTheTimeOfAParameterThatALaterUseCastsToADate`
- Found by: the independent test of the client fixes

A cast anywhere in the text decided the type, and since N58 a `date` parameter loses its time. So `DELETE ... WHERE ts >= $1 AND day = $1::date` deleted from midnight.

`ParameterInference` now binds such a statement once more, and takes the common type of the first use and the cast. As in PostgreSQL, a cast at the first use still decides.

With the fix reverted, the test fails: the parameter is a `date`.
