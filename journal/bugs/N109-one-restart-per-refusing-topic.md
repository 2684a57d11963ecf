# N109: Each refusing result topic costs the healthy queries another restart

- State: fixed
- Test: `QueryFailureTest.failsTheQueriesOfSeveralRefusingTopicsInOneRestart`, `BrokerRestrictionTest.namesEveryTopicThatRefusesACommit`
- Found by: an independent test

45 s after seven result topics broke together, only four queries had failed, and a healthy one was still `recovering`. A writer stopped at the first refusal of a response,
so each generation isolated one query per worker.

A writer now reports every topic that has refused the request, and their queries fail in one restart. The report of a failed generation has one more field.
A topic that the failed commit did not include, such as that of another task, still costs a restart of its own ([K41](K41-failure-restarts-dataflow.md)). On real processes, seven queries failed within 4 s of the change of their topics.
