# N45: A query that starts above every compacted record fails

- State: fixed
- Test: `CompactedStartTest.readsEveryRowOfAStartAboveTheCompactedOffsets`
- Found by: the independent test of the fixes of gaps and the archive

F9's fix checks every skipped offset. Without an earlier mark, a query with a past `'start'` reads from the first retained offset, and so fails on compacted offsets whose rows it would have
dropped. 0.2.0 gave the right rows here, but wrong ones for an earlier start, so that fix stays.

`CompactedPrefix` now moves the start points past the last compacted offset that a record with a timestamp before the start follows, and takes the watermark from the remaining records. A gap directly
before the start or after it still fails the query, as the other tests of that class show. Treating every compacted offset as expired would have brought F9 back.

As with expired records, a compacted one that was dated ahead of its successors cannot be noticed. The search runs only if the first megabyte has a gap, so that a healthy topic costs one index search
and one fetch. Otherwise the query fails, as before.

The test failed before, and the script passed with 397 equal rows. Since N66, its start is too close to a compacted offset, and fails with an error again.
