# N77: A transaction that a recovery skipped can block its result topic for good

- State: fixed
- Test: `QueryFailureTest.endsATransactionWhoseMarkerWasDroppedWhileItsTopicLackedReplicas`
- Found by: the independent test of the fixes of output

The fix of F52 continues past a decided transaction whose topic lacks replicas. Apache Kafka 4.4 drops its markers if the partition then loses its leader, and no later
recovery fences that generation again.

The query's failure now stores those writers. The leader fences them again until the topic is available, which writes any missing marker.
