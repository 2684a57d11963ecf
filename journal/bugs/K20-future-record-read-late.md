# K20: A record that was dated in the future makes others late if it is first read after that time

- State: fixed
- Test: `ClockLeadTest`, `FastClockTest.makesNoRecordLateIfAFastClockIsFirstReadAfterItsTime`, `makesNoRecordLateIfAFastClockIsWithinTheSkewWhenTheTableIsCreated`
- Found by: reading the code

Only a reader could ask for an arrival bound. `FutureRecordMonitor` now searches each stream's timestamp index for a record beyond the skew, and bounds it if no reader has reached it 2 s later.
That covers a table without queries, and readers that are behind (`makesNoRecordLateIfAReaderIsBehindAFastClock`). Both tests failed before. A periodic bound without the search would have used up the
limit of [K9](K9-arrival-bound-limit.md) on every healthy table.

The cost: one search of the index per table every 2 s. On real processes, a first query then rejected such a record, and had all 1,367 punctual rows.

No fix is possible for a record whose time passes before its table exists, or while no node runs. On a `CreateTime` topic, Kafka stores no time of arrival. The log is then the same as if that record
had been punctual and its successors late, and those must go to the late topic.

Three further cases are fixed, and their tests failed before:

- **The workers are down.** Nothing showed how far they had read. `FrontierScan` now replays the watermark from the last checkpoint until it reaches the committed output, and the bound starts there.
- **A later-dated record hides its successors,** because the index returns only the first match. `FutureRecordSearch` now fetches the unread ones, at most 4 MiB per table and search, and bounds the rest unread.
- **A record 2.5 to 4 s beyond the skew.** The bound had the time of its recording, 2 s after the search, and searches paused meanwhile. It now has the time and the end offset of the search, and waits only if readers run.

These remain. The late records are in the side output, and `LogAppendTime` prevents every case.

- A record that comes within the skew before the next search, at most 2 s later. Every polling interval leaves such a margin.
- A leader that has never heard from a worker or a standby ([N224](N224-standby-coordinator-admits-future-record.md)) has one clock, and cannot tell a fast producer from its own slow clock ([K20a](K20a-slow-coordinator-bounds-first-query.md)).
- The search uses at most half of the limit of K9, which lasts 4.5 hours at one bound per search. It fetches successors only within the first quarter, and not under an exceeded quota.

On real processes, two records during an outage of all workers and one behind a later-dated record were rejected, and no record was late.

## With clock leads and format 4

[Clock leads](../clock-leads.md) cover the three remaining cases: a record that comes within the skew, a leader with one clock, and the limit of the search. The former expected failure passes, because its record is still 55 s ahead when its table is created.

No node can find a record whose time passes before one looks. That takes 0.1 s for a reader, 0.25 s for a table without one, and 2 s or a recovery where a reader has stopped or failed. Such a log is the same as one with a punctual record and late successors.
For the last case, the leader could record what it has seen before the new readers start. That would shorten the interval only from about 3 s to 2 s, and was not built.
