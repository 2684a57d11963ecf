# K1a: retention.bytes removes waiting records after a burst of large ones

- State: fixed
- Test: `RetentionTest.keepsTheRecordsBeforeABurstOfLargeOnesThatFollowsSmallOnes`
- Found by: the independent test of the fixes of gaps and the archive

The fix of [K1](K1-archive-limits.md) caused this, and was never released. Behind a silent partition, 30 MB arrived in a partition with a limit of 20 MB. The query failed, and 71,494 of 79,328 rows
were missing when the script was repeated.

Early copies had stopped at 128 MiB, and `RetentionMonitor` took the first 16 KiB of each second as typical of all of it.

- With `retention.bytes`, early copies have no limit, because a size limit gives no warning (`copiesALargeBacklogAtOnceUnderASizeLimit`). A stalled query then depends on no estimate.
- For a query that runs but lags, up to 32 samples are spread over each partition's new offsets.

Both tests failed before. A burst that alone exceeds the limit can still lose its first records before anyone fetches them. That is a retention of under 30 s, which the guarantees exclude.

The cost: a stalled cluster copies the whole backlog of such a topic after 5 s, as 0.2.0 did. The leader fetches about 8 MiB of further samples per second and topic at most, and none under an exceeded quota.

The script passed its one run after the fix: 80,301 rows, all equal.
