# K33: One step or one group can exceed the memory, which fails a valid query

- State: open
- Test: expected failure `MemoryLimitTest.countsMoreDistinctValuesInOneGroupThanFitTheMemory`
- Found by: the project's own record

State moves to disk by key, so one group's distinct values, or all rows of one step, must fit in memory. No fix has been tried.
