# N31: Replacing a stored ranking over a join keeps its partial first windows

- State: fixed
- Test: `QuerySuccessionTest.distinguishesAStoredRankingThatBeginsWithPartialWindows`
- Found by: the independent test of the lifecycle fixes

The upgrade step of N5 answered "unchanged". The fixes of N4 and N5 were written at the same time, and `PlanSignature` copied a `RowTopNNode` without the component that N5 had added. It now copies it.
