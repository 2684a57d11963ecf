# K1: Retention removes records that the archive does not protect

- State: partly fixed
- Test: `RetentionTest.keepsTheRecordsThatExpireWhileNoCoordinatorRuns`, `keepsTheRecordsThatExpireWhileOnlyWorkersWithoutTasksRun`; expected failure `keepsTheRecordsThatExpireWhileNoNodeRuns`
- Found by: the simulation

The leader copied everything after a stall of 5 s, and otherwise only by the time for which it had watched a lag. So `retention.bytes` and old timestamps removed the backlog of a running query, and
a stalled query spent the archive's 8 GiB on records with a week of retention left.

`RetentionMonitor` now finds the offsets that retention is about to remove: by the timestamp index, by the time since it listed them, and by sampled sizes. Kafka reports true sizes only with a cluster
permission. These tests of `RetentionTest` failed before: `keepsTheRecordsThatASizeLimitRemovesFromARunningQuery`, `keepsTheRecordsWithOldTimestampsOfARunningQuery` and
`doesNotCopyALargeBacklogThatIsFarFromExpiry`.

The copy after 5 s remains for at most 1,000,000 offsets and 128 MiB, because it protects the end of a stopped feed from a shortened retention and from a later outage of the coordinators.
An overloaded cluster no longer copies its backlog, which was the suspected cause of K22. That effect was not measured. These limits caused [N44](N44-short-outage-loses-waiting-records.md), and now apply only to the first minutes of a stall.

The cost: the leader describes, lists and searches each source every 1 to 10 s. With `retention.bytes`, it also fetches 16 KiB, or one batch, of each partition every second.

While no coordinator renews its lease, one worker runs the same copier (`FallbackArchiver`). At first that was the worker of task 0, whose failure lost the records again. Now the workers, with or without
tasks, elect one through a topic (`ArchiverLease`), and it takes the checkpoints from the position topic. The archive's transactional ID fences overlapping writers. It makes no early copies, because it cannot tell a stall from progress.
The cost: every worker lists the lease topic every 3 s. During an outage it also lists `bullpen.archiver-lease`, in which the holder commits twice a second.
`sharesOneArchiveAcrossRepeatedOutagesOfTheCoordinator` also failed before. On real processes, 30 s of retention and 50 s without a coordinator lost none of 6,783 rows.

Two limits cannot be removed:

- A stall has no upper bound, so no finite archive holds every one. Without the limit of 8 GiB, a silent partition would fill the brokers' disks and stop all producers.
- Kafka deletes without regard to readers. A record that arrives and expires while no node runs, or none reaches Kafka, was never visible to Bullpen. `keepsTheRecordsThatExpireWhileNoNodeRuns` is the expected failure.

The same holds for the side output. A late record is committed when it is read, so only one that expired unread is missing, and no node has ever had its bytes.
Its retained successors are covered by `RESUME AFTER GAP` and [K47b](K47b-failed-pass-loses-late-records.md).

On real processes, with 30 s of retention, the coordinator and then two successive holders were killed within 95 s. All 10,931 rows were equal.
