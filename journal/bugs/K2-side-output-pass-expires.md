# K2: The records of a side-output pass expire

- State: fixed
- Test: `SeveralStreamsTest.keepsTheRecordsOfASideOutputPassWhileNoWorkerRuns`
- Found by: reading the code

A pass reads the archive of the dataflow that released its offsets, but the leader copied only for that dataflow, and only while it existed and had not failed.

`ReplayOffsets` now lists what every reader of an archive needs, including the pass that a failed owner has yet to release. A pass therefore has the protection of a query, with the
limits of K1. Beyond those, the gap is recorded as before. The test fails if `ReplayOffsets` omits passes.
