# N200: Records expire while a dataflow catches up from its archive under a fetch quota

- State: partly fixed
- Test: `RetentionTest.keepsTheRecordsThatExpireWhileADataflowReadsItsArchiveUnderAFetchQuota`; expected failure `QuotaTest.leavesAThirdOfAFetchQuotaToAPriorityReader`
- Found by: the independent test of the fix of N186

**Symptom.** With 30 s of retention and a fetch quota of three times the feed, the only worker was down for 110 s. After its restart the query advanced, and then failed for expired records. 24,718 of 53,369 rows were missing.

**Cause.** [N186](N186-fetch-quota-defeats-archive.md) kept the archive's pauses for a dataflow that advances, assuming that it reads the records that expire next. One that reads its archive does not.

**Fix.** The archive also omits its pauses while the source lacks an offset that the dataflow's checkpoint needs. The test failed before.

**Cost.** Such a dataflow shares the quota with its archive, so it catches up later.

**The original case still fails.** With that fix, 16,683 to 28,325 rows were missing in each of three runs. At five times the feed, 25,029 rows were missing before it and none after it, in one run each.
The archive's reader has no claim to a share of the byte quota. After each refusal it requests 4 KiB, as the dataflow's readers do, and it also commits after each fetch. Most of its blocks had 3 to 15 KB.
Output stalled for up to 54 s at a time, perhaps because `FallbackReader.updateListing` scans the archive again.

**Failed attempt.** The archive's reader omitted the pause after a small response, and kept a larger minimum request. With 128 KiB the case passed in 2 of 2 runs. With 512 KiB it failed in 2 of 2, and the archive
almost stopped growing, presumably because Kafka refused those responses. A constant that suits one quota would thus probably starve the archive under a lower one, so neither was kept.
A fix needs a size that follows the quota, or readers that yield to the archiver.
