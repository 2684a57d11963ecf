# K11: After a broker's restart, 'idle-timeout' makes a punctual producer's records late

- State: fixed
- Test: `IdleTimeoutTest.waitsForTheBackoffOfAStockProducer`, `waitsForTheRequestTimeoutOfAProducerWhoseBrokerFellSilent`, `waitsForProducersAfterAnOutageThatNoLeaderSaw`
- Found by: an earlier independent test

With a timeout of 5 s, two of four restarts each made about 900 records late. The first repair ([fast-clocks](../fast-clocks.md)) restarted
the timeout when Kafka answered again. Its test's producer reconnected in 2.5 s, but librdkafka's backoff reaches 10 s, which is
longer than the timeout.

`OutageTracker` now keeps the timeouts at zero until a producer with default settings must have reconnected. Listing the ways in
which such a producer can lag behind Bullpen's own client gave three:

- Its reconnection backoff, of up to 10 s.
- A broker that falls silent without closing its connections. The producer waits for its request timeout, 30 s in Java and 60 s in
  librdkafka, while Bullpen may see nothing but another leader. The topic's description therefore has the leaders now. If the same broker
  returns, TCP's retransmission interval has grown to about the length of the outage. These two are from the clients' defaults and
  tested in the simulation only.
- An outage during which no coordinator led, as when a whole machine restarts. A new leader assumes one.

Ending the wait at a partition's first new record was considered and dropped: a topic can have several producers.

**Cost.** A partition that really is idle holds its table's output for 12 s to 72 s longer after an outage, also after an orderly
change of the partition's leader. Heartbeats have no such delay.

**Changed test.** `advancesOneTimeoutAfterAnOutage` required the advance within 9 s of an outage of 8 s, which is the bug. Its
replacement allows the 20 s of the new rule and one poll more, and `advancesAfterOneTimeoutWithoutAnOutage` keeps the 9 s where there was no outage.

All five cases failed before the change. After it, the reproduction passed five runs of five.
