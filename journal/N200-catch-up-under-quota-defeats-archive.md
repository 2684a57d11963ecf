# N200: Records expire while a dataflow catches up from its archive under a fetch quota

- State: partly fixed
- Test: `RetentionTest.keepsTheRecordsThatExpireWhileADataflowReadsItsArchiveUnderAFetchQuota`; expected failure `QuotaTest.leavesAThirdOfAFetchQuotaToAPriorityReader`
- Found by: the independent test of the fix of N186

**Symptom.** With 30 s of retention and a fetch quota of three times the feed, the only worker was down for 110 s. After its restart the query advanced, and then failed for expired records. 24,718 of 53,369 rows were missing.

**Cause.** [N186](N186-fetch-quota-defeats-archive.md) kept the archive's pauses for a dataflow that advances, assuming that it reads the records that expire next. One that reads its archive does not.

**Fix.** The archive also omits its pauses while the source lacks an offset that the dataflow's checkpoint needs. The test failed before.

**Cost.** Such a dataflow shares the quota with its archive, so it catches up later.

**The tester's case still fails.** With that fix, 28,325 of 55,792 rows were missing in one run. The pauses were thus not its only cause. The archive's reader has no claim to a share of the byte quota,
and the dataflow's readers take what they can. Output also stalled for 30 to 45 s at a time, perhaps because `FallbackReader.updateListing` scans the archive again. Neither cause is confirmed by a patch.
A fix needs readers on other nodes to yield to the archiver, and was not tried.
