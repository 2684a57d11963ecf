# K9: A producer just beyond the skew makes retained records unreadable

- State: open
- Test: `FastClockTest.keepsRetainedRecordsReplayableBeyondTheLimitOfBounds`
- Found by: reading the code

A partition keeps 512 arrival bounds, and the records before the oldest count as removed for new queries, `verify` and `audit`. Running queries are not affected.

No fix was attempted. Without the limit, such a producer would grow the catalog, which every node holds in memory, for the whole retention. The bounds would need a topic of their own.
