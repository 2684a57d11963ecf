# F8: Records behind an open transaction are not archived

- State: fixed
- Test: `RetentionTest.keepsTheRecordsBehindAnOpenTransaction`
- Found by: the independent test of storage

A dead producer's transaction outlasted the retention, and the query failed. The archive read with `read_committed`, which stops at the last stable offset. Retention does not.

If a committed fetch returns nothing below the high watermark, `StreamCopier` fetches again with `read_uncommitted`. The summary lists the transactional offsets of such
blocks until their marker is copied, and the aborted ones until their blocks are deleted. A reader waits at an undecided offset, and skips aborted ones. Blocks keep their layout.
The cost is one entry in the summary for each such batch.

The script passes: 13,846 rows, all equal.
