# N231: future records close no window, even after their time has passed

- State: fixed
- Test: `ReplayedFeedTest.closesTheWindowsOfFutureRecordsOnceTheirTimeHasPassed`, `makesNoPunctualRecordLateAfterFutureRecords`, `recordsNoAdvanceWhileAFastProducerRunsOrAfterItsLastTime`
- Found by: the independent test of clock leads

A producer sends 35 s of test data at once, with event times and Kafka timestamps from the present on. 0.3.0 committed its three complete windows at once. With
[clock leads](../clock-leads.md) the watermark stays at the arrival, and no window appears until another record does. Likewise a producer that is 3 s fast leaves three more
one-second windows open when it stops. No row is lost, and a `LogAppendTime` topic has always behaved so.

**Fix.** `LeadAdvancer` records an advance to the earlier of the clock and the last records' time, less the lateness. It scans the partition's last offsets once per
silence; a report of that time from each reader would have cost every heartbeat a field. It acts only if the table's watermark then rises, because a sparse
partition of a fast producer would otherwise cost a hold every second.
