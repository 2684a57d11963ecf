# F64: After a JSON column changes its type, the query cannot be read in SQL

- State: fixed
- Test: `ChangedResultsTest.convertsEarlierJsonValuesOfAnotherType`
- Found by: the independent test of readers

Earlier rows were decoded strictly with the current types, so one of them failed every `SELECT`. An integer could also be misread as an epoch.

A record does not name its writer. So `ConvertingDecoder` converts each column that any earlier version wrote with another type from its JSON
value, and yields NULL if the type cannot hold it, like `TRY_CAST`. The other columns are still decoded strictly. Refusing such replacements
would not have repaired existing topics.

Cost: the records of such a query are parsed twice.

The script passes after the fix: all three statements return rows.
