# K26a: A suspended query is not resumed if the new worker gets no primary task

- State: fixed
- Test: `MemoryLimitTest.resumesAQueryAlthoughTheOthersNeedNoTaskOnTheNewWorker`
- Found by: reading the code for K26

The task demand counted only the state of running queries. Five minutes after a suspension it had fallen, so a new or returning worker ran only a standby, and the thread count that `QueryResumer` awaits never rose.

While a query is suspended for lack of room, its group's primary dataflow now demands more than twice the threads that were insufficient, because a copy may get half of the demand. A catch-up dataflow that
restores saved state demands as much as the primary one. Counting idle workers in `QueryResumer` was rejected: the query would resume on as few threads as before.

A fixed `'parallelism'` still overrides the demand. The cost is that the dataflow may move, and take the threads of its standby, until five minutes after the resumption. There is no script.
