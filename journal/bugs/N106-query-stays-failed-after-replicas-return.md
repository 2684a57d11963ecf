# N106: A query stays failed after the replicas of its topic return

- State: fixed
- Test: `QueryFailureTest.failsOnlyTheQueryWhoseTopicLacksReplicas`
- Found by: the independent test of storage

The fix of [F52](F52-unavailable-result-topic.md) fails a query whose topic lacks replicas for about 70 s. It then needed `RESUME`, although output must resume without an operator.

`QueryResumer` now describes that topic every 10 s, and resumes the query once every partition has enough in-sync replicas.
On real processes, the query was current 20 s after its broker was started again, and its 12,185 rows were right.

That test and `endsATransactionWhoseMarkerWasDroppedWhileItsTopicLackedReplicas` no longer run `RESUME`. The latter takes the topic's end offset before it waits, because the query then writes again.
