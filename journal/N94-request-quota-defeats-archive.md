# N94: Under a request quota, waiting records expire before they are archived

- State: partly fixed
- Test: `RetentionTest.keepsTheRecordsThatExpireUnderARequestQuota`; expected failure `keepsTheRecordsThatExpireWhileARequestQuotaRefusesFetches`
- Found by: the independent test of operations

With 40 s of retention and `request_percentage=1` for 70 s, the query failed. Under a quota, the archiver polled every 30 s whatever the retention, so its topic appeared after 60 to 70 s.

Its pauses under any quota are now at most a fifth of the retention's margin. The cost is more requests under a quota if the retention is below five minutes. The test failed before.

**The script still fails.** In its one run, the archive topic appeared within 20 s, but output stood still for all 70 s, and the records expired. Kafka refuses every fetch while
the quota is exceeded, which is the likely cause and was not confirmed. The archive's fetches also share the readers' backoff of up to 24 s. Exempting them was not tried.
