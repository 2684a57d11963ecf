# N231: future records close no window, even after their time has passed

- State: open
- Test: expected failure `ReplayedFeedTest.closesTheWindowsOfFutureRecordsOnceTheirTimeHasPassed`
- Found by: the independent test of clock leads

A producer sends 35 s of test data at once, with event times and Kafka timestamps from the present on. 0.3.0 committed its three complete windows at once. With
[clock leads](../clock-leads.md) the watermark stays at the arrival, and no window appears until another record does. Likewise a producer that is 3 s fast leaves three more
one-second windows open when it stops. No row is lost, and a `LogAppendTime` topic has always behaved so.

A fix needs a recorded advance: once the clock has passed a record with a lead, the leader can raise its partition to that record's time less the lateness, which makes no
punctual record late. Readers do not report their highest event time, and `IdleMonitor` runs only with `'idle-timeout'`. Not attempted.
