# N97: `'latest'` in a new dataflow publishes a late record after the waiting records have expired

- State: fixed
- Test: `ExpiryDuringCreationTest.startsANewDataflowAtLatestAboveExpiredRecords`
- Found by: the independent test of the core

**Symptom.** The rows of a stream up to second 100 had expired. A new union started at second 6, and a record of second 50 was in its results and in the late topic.

**Cause.** `LatestStart` scanned only retained records.

**Fix.** This is the first case of [K44b](K44b-late-record-after-expiry-elsewhere.md), whose fix the tested commit lacked. With it, the script's query
starts at second 101, and the record is only in the late topic.
