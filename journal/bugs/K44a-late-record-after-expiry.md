# K44a: A new query accepts a late record after the waiting records have expired

- State: fixed
- Test: `ExpiryDuringCreationTest.excludesARecordThatIsLateBecauseOfAnExpiredOne`
- Found by: seed -518 of the simulation, with records expiring during a queued statement

Retention had removed every record of a quiet feed. A query with a past `'start'` then began at the first retained offset. `verify --query` failed on a record
in the late topic, which was not late by that query's start point.

**Cause.** The last rows of a quiet feed wait above the checkpoint, so no mark follows them. `StartPoints` gave the first retained offset the checkpoint's watermark, which lacks those rows.

**Fix.** `ArchivedPrefix` reads them from the archive of the dataflow in which they wait, and raises the point's watermark.

**Cost.** Such a `CREATE QUERY` scans the expired part of one archive for each partition.

[K44b](K44b-late-record-after-expiry-elsewhere.md) has the same mistake in other places.
The bug was not run on real processes.
