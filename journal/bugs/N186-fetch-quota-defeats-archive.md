# N186: Under a fetch quota, the archive pauses while the records of a stalled query expire

- State: fixed
- Test: `RetentionTest.keepsTheRecordsThatExpireUnderAFetchQuotaWhileNoWorkerRuns`
- Found by: reading the code, after N94

**Symptom.** No worker ran, and the fetch quota would have sufficed to copy the feed. The query failed for its expired records.

**Cause.** After a fetch quota had delayed it, the archiver paused for up to 16 s after each fetch, to leave the quota to the dataflow. A fetch returns at most one segment, and only a few kilobytes after a refusal.

**Fix.** It omits that pause if the needed records are expiring, and the dataflow has not advanced for a fifth of the retention's margin. The test failed before.
A dataflow that advances keeps its priority, because a second reader of the same records would halve its share of the quota.

**Cost.** The archive of a stalled dataflow then takes more of the quota from other tables. A quota below the feed's rate still loses records if it lasts.

**Script.** On real processes, with 60 s of retention, a quota of about 1.3 times the feed and two minutes without a worker, 25,146 of 27,263 rows were missing before the fix, and none of 27,798 after it.
At twice the feed, nothing was lost before the fix either. Each case ran once.
