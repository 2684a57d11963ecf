# K41: One query's failure restarts its whole dataflow

- State: open
- Test: expected failure `QueryFailureTest.keepsTheOtherQueriesRunningWhenOneFails`
- Found by: the project's own record

All queries of a task commit in one transaction, so a refused write fails the generation, and the others pause for a recovery. No fix has been tried.
