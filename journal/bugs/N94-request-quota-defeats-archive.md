# N94: Under a request quota, waiting records expire before they are archived

- State: partly fixed
- Test: `RetentionTest.keepsTheRecordsThatExpireUnderARequestQuota`, `QuotaTest.exemptsAPriorityReaderFromTheRequestBackoff`; expected failure `keepsTheRecordsThatExpireWhileARequestQuotaRefusesFetches`
- Found by: the independent test of operations

With 40 s of retention and `request_percentage=1` for 70 s, the query failed. Under a quota, the archiver polled every 30 s whatever the retention, so its topic appeared after 60 to 70 s.

Its pauses under any quota are now at most a fifth of the retention's margin. The cost is more requests under a quota if the retention is below five minutes. The test failed before.

The script still failed, also with the archive exempt from the readers' backoff of up to 24 s. The broker's request log then showed two causes:

- A fetch returns at most one segment, which held 3 s of records, and the archiver paused for 4 s after each. It now copies a backlog without that pause.
- Without any backoff, the archive sent up to 30 fetches in 10 s, and the refused ones count towards the quota. It now waits about 1 s after a refusal, and not after an answer.

With both changes the script passed. The cost is that the archive takes more of a request quota from the dataflow. Suspending the retention polls during a copy did not suffice, and was dropped.

**What remains** is a quota that other requests, such as the lease or another client of the same user, exceed for longer than the retention. Kafka then returns no record to any fetch,
so the archive cannot copy one. The query fails with an error, as after an outage of Kafka.
