# N136: A console subscription looks current while Kafka is paused

- State: fixed
- Test: `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection`
- Found by: the independent test of clients, as a lead

The coordinator sends keepalives while a subscription waits for Kafka, so the checks of C7 passed. While a script runs, the SQL page now polls the overview's message about a Kafka outage, shows it and turns gray.

Cost: one more request per second. [N183](N183-subscription-hides-stalled-query.md) covers a query that stalls while Kafka answers.

With the page's fix reverted, the test fails: no banner appears.
