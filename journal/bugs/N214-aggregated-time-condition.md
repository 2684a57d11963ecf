# N214: A time condition within an aggregate's argument gives a preview instead of an error

- State: fixed
- Test: `CompleteAnswersTest.previewsAConditionOnAnAggregateUnlessItSelectsTimes`
- Found by: the independent test of clients

`HAVING SUM(CAST(ts < ... AS INT)) > 0` read only recent records. Since N124, `TimeConditions` followed an argument only if the result had its type, and otherwise only the first condition of a `CASE`.

It now follows the whole first argument, and every condition within either argument. A timestamp that is only counted is exempt, and so are the values of `ARG_MAX(x, ts)` or `CORR`, and the difference of two `EPOCH`s.

Cost: a preview with a condition on `AVG(HOUR(ts))` or the like needs a time bound too.
