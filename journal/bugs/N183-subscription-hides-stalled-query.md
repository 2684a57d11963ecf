# N183: A console subscription looks current while its query is stalled

- State: fixed
- Test: `ConsoleBrowserTest.advancesPartitionsOfPausedProducers`
- Found by: the fix of N136

The SQL page checked only the connection and Kafka. During a subscription it now also polls `SHOW QUERIES`, and shows the state and the cause unless the query is `running`.

Cost: one more request per second.
