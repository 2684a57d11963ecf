# F29a: After RESUME AFTER GAP, earlier Avro rows are decoded with the current columns

- State: fixed
- Test: `ChangedResultsTest.refusesRowsOfADefinitionThatAGapHasRemoved`
- Found by: the developer who fixed L9

A reader learns the columns of earlier rows from the replaced versions in the catalog. `RESUME AFTER GAP` removes them with the failed
dataflow, and keeps the topic. A `SELECT` then returned rows from before an exchange of columns with exchanged values.

The gap now stores the columns of those versions, by the ID of their topic, so that a new query of the same name does not inherit them.
`ResultWriters` counts them as finished writers. A gap that an earlier release recorded has no such columns, and nothing can restore them.
