# N124: A time condition in the `FILTER` of a `COUNT` gives a preview instead of an error

- State: fixed
- Test: `CompleteAnswersTest.refusesAPreviewWhoseAggregateFiltersByTime`
- Found by: the independent test of clients, as a lead

`HAVING COUNT(*) FILTER (WHERE ts < ...) > 0` read only recent records. `TimeConditions` followed an aggregate's argument only if the result had its type. It now also follows the condition of a `FILTER`.
