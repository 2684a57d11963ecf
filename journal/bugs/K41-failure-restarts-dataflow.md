# K41: One query's failure restarts its whole dataflow

- State: partly fixed
- Test: `QueryFailureTest.keepsTheOtherQueriesRunningWhenOneFails`, `TopicIsolationTest`
- Found by: the project's own record

All queries of a task commit in one transaction, so a refused write fails the generation, and the others pause for a recovery. These designs were examined first:

| option | finding |
| --- | --- |
| A transaction per query | Multiplies the commits and position records by the number of queries, and does not help an operator that throws |
| Abort, and commit again without that topic | The sink has released the rows. One position per task would also claim the omitted rows, so a crash would lose them |
| The same, with a position per query | The next checkpoint replaces the only state from which the failed query can resume, so `RESUME` would need the whole source |

Each trades a stall of seconds for a risk to exactly-once output.

**Fix.** A refused or deleted topic now fails its query [within the generation](../failure-isolation.md#failing-a-query-without-a-restart). So does an operator of one query at a [limit](../query-isolation.md). Any other exception still restarts the dataflow.
