# K20: A record that was dated in the future makes others late if it is first read after that time

- State: partly fixed
- Test: `FastClockTest.makesNoRecordLateIfAFastClockIsFirstReadAfterItsTime`; expected failure `makesNoRecordLateIfTheTimeOfAFastClockHasPassedBeforeTheTableExists`
- Found by: reading the code

Only a reader could ask for an arrival bound. `FutureRecordMonitor` now searches each stream's timestamp index for a record beyond the skew, and bounds it if no reader has reached it 2 s later.
That covers a table without queries, and readers that are behind (`makesNoRecordLateIfAReaderIsBehindAFastClock`). Both tests failed before. A periodic bound without the search would have used up the
limit of [K9](K9-arrival-bound-limit.md) on every healthy table.

The cost: one search of the index per table every 2 s. On real processes, a first query then rejected such a record, and had all 1,367 punctual rows.

No fix is possible for a record whose time passes before its table exists, or while no node runs. On a `CreateTime` topic, Kafka stores no time of arrival. The log is then the same as if that record
had been punctual and its successors late, and those must go to the late topic.

Two further cases remain. While a table's workers are down, nothing shows how far they had read, so no bound is safe. And the index returns only the first match, so a record that is dated even
later hides its unread successors from the search. The late records are in the side output, and `LogAppendTime` prevents every case.
