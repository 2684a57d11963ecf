# L9b: A `SELECT` fails while retention removes a query's oldest results

- State: fixed
- Test: `CompleteAnswersTest.readsResultsWhoseOldestExpireAsTheStatementStarts`
- Found by: the independent test of clients

5 of 60 statements failed with `55000`. Retention can remove the oldest rows between the listing of the offsets and the first fetch. A `SELECT` and a subscription `FROM EARLIEST` now fetch when they open,
and list the offsets again if that fails and the topic's start has moved. If retention overtakes a reader later, the statement still fails, because rows would be missing. There is no script.
