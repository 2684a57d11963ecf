# K20: A record that was dated in the future makes others late if it is first read after that time

- State: open
- Test: `FastClockTest.makesNoRecordLateIfAFastClockIsFirstReadAfterItsTime`
- Found by: reading the code

On a `CreateTime` topic, Kafka stores no time of arrival. Once the record's time has passed, the log is the same as if that record had been punctual and its successors late, and
those must go to the late topic. So no reader that starts then can tell the cases apart. The late records are in the side output, and `LogAppendTime` prevents the case.

Recording bounds periodically for a table without queries would narrow it to records from before `CREATE TABLE`. That was not attempted.
