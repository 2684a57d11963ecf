# N232: RESUME AFTER GAP takes a lagging producer's rows for the end of the gap

- State: partly fixed
- Test: `ReplayedFeedTest.commitsNoPartialWindowIfALaggingProducerFollowsAGap`; expected failure `commitsNoPartialWindowIfTheLaggingRowsExceedTheScan`
- Found by: the independent test of the fix of [K14b](K14b-gap-skips-create-time-backlog.md)

That fix bounded the lost rows by the third increasing row after them. A Kafka segment begins with a batch, and one batch of a producer that lags is such a run. With 20 rows that
were 100 s late, a window committed `COUNT(*)` = 60 instead of 200. 0.3.0 skipped to the present instead.

The run ends with a jump to the time of the other producers. `OrderedRows` now takes the row after the last step that is over twice all earlier ones. A threshold such as the skew misses
a long run that ends just below it, and takes every row of a sparse topic for a jump. The price is that a pause of the feed within the scanned offsets extends the gap to its end.

**Open.** The run can be longer than the 10,000 scanned offsets, catch up without a jump, or be followed by nothing. Only the present is a proof then, and that brings back K14b.
