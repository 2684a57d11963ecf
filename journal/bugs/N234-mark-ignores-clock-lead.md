# N234: a new query skips future records that a dropped query had read

- State: fixed
- Test: `ReplayedFeedTest.readsTheFutureRecordsThatADroppedQueryHadPassed`
- Found by: the independent test of clock leads and start proofs

A dropped dataflow leaves its read positions as a mark (N223), whose time was the watermark plus the lateness and the skew. A record with a [clock lead](../clock-leads.md) can be further above the
watermark, and one with an unknown lead does not raise it at all. A query whose `'start'` lay between that mark and those records began after them: three of five windows were missing, with no error.
The same bound is a proof for expired rows.

The mark now adds the highest lead before its points, and is omitted after an unknown one.
