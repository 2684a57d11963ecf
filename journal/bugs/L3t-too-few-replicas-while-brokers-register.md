# L3t: Topics keep too few replicas if brokers register late

- State: fixed
- Test: `JoiningBrokerTest.replicatesTopicsToBrokerThatRegistersLate`
- Found by: reading `TopicNegotiator.chooseReplicaCount`, as a part of L3

With a default replication factor of 1, a topic got as many replicas as brokers had registered, until a coordinator next started.
The layout also stayed cached for 10 s.

No request reveals a broker that has never registered. So a coordinator that has found fewer than three brokers polls their number
every 5 s, and repeats its correction when it rises. A change of that number also clears the cache. The test fails with the repetition disabled.
