# F38: `verify` fails on a late record whose source record has expired

- State: fixed
- Test: `OutputVerifierTest.namesSideRecordsOfExpiredInputAsNotCompared`
- Found by: the independent test of operations

The reference began at the start of the current queries, but the late and rejected topics were compared from offset 0. Deleting the
old late records did not help, because any output topic that began above offset 0 was a difference.

Side records below the reference's start are now skipped, and named as not compared. A shortened topic is compared like any other: a missing
record fails with a mention of retention (`failsIfRetentionHasRemovedExpectedOutput`), and otherwise the report names the removed part.

The script that showed the bug passes after the fix.
