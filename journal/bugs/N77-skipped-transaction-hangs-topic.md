# N77: A transaction that a recovery skipped can block its result topic for good

- State: fixed
- Test: `QueryFailureTest.endsATransactionWhoseMarkerWasDroppedWhileItsTopicLackedReplicas`
- Found by: the independent test of the fixes of output

The fix of F52 continues past a decided transaction whose topic lacks replicas. Apache Kafka 4.4 drops its markers if the partition then loses its leader, and no later
recovery fences that generation again.

The query's failure now stores those writers. The leader fences them again until the topic is available, which writes any missing marker.

In two runs of the script on Apache Kafka, no topic hung, and the log shows that the leader wrote missing commit and abort markers. The last of its nine resumed queries
was still `starting` at the end of both; that is listed as a lead.
