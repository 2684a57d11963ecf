# N49: Under a retention below ten minutes, a preview starts late and a recent range is refused

- State: fixed
- Test: `CompleteAnswersTest.startsAtARecentCheckpointAfterRetentionHasPassedTheMarks`, `RecentOffsetsTest`
- Found by: the independent test of the fixes of readers

With 45 s retained, a preview of windows returned 0 or 1 rows instead of 4. The fixes of F34 and F35 begin at a recorded mark, and marks are ten minutes
apart. Once retention had passed the last one, only the newest checkpoint remained.

The leader now keeps the marks of the last 128 checkpoints that it has polled, every 5 s, in `RecentOffsets`. Storing them would add a catalog transaction every 5 s for each stream.
A new leader starts without them, so under such a retention its previews start, and its ranges may start, no earlier than its takeover. Their rows are complete from that start.

The same test judged `DocumentedExamplesTest` weaker than before, because F33's fix adds a time bound to an example that no longer has a preview. That is unchanged.

The script passes after the fix.

With the recent marks disconnected in `RangeSeek` and `MarkRecorder`, both tests fail: the range is refused, and the leader has no mark.
