# N232: RESUME AFTER GAP takes a lagging producer's rows for the end of the gap

- State: partly fixed
- Test: `ReplayedFeedTest.commitsNoPartialWindowIfALaggingProducerFollowsAGap`, `commitsNoPartialWindowIfTheLaggingRowsExceedTheFirstScan`
- Found by: the independent test of the fix of [K14b](K14b-gap-skips-create-time-backlog.md)

That fix bounded the lost rows by the third increasing row after them. A Kafka segment begins with a batch, and one batch of a producer that lags is such a run. With 20 rows that
were 100 s late, a window committed `COUNT(*)` = 60 instead of 200. 0.3.0 skipped to the present instead.

The run ends with a jump to the time of the other producers. `OrderedRows` now takes the row after the last step that is over twice all earlier ones. A threshold such as the skew misses
a long run that ends just below it, and takes every row of a sparse topic for a jump. The price is that a pause of the feed within the scanned offsets extends the gap to its end.

The scan first ended after 10,000 offsets, which is 0.3 s of a partition of the main job. I had rejected a longer one because every pause counts as a jump. But a pause has no rows, so skipping it costs only
the rows before it. The scan now covers 10 minutes of event time, which bounds that cost, and at most 4 million offsets in all partitions.

**Open.** The run can be longer than that, catch up without a jump, or be followed by nothing. Only the present is a proof then, and that brings back K14b.

## Further attempts, on paper

No rule can satisfy both this case and K14b. Take a remaining log that rises steadily from time t. It is the same whether the lost rows preceded t, or were later and the remaining ones came from a second
producer. K14b requires the windows after t in the first history, and this bug forbids them in the second. Each further kind of evidence only moves the boundary:

| Evidence | Why it was not built |
| --- | --- |
| A scan of the whole backlog | Its last pause, such as a night, would count as a jump. |
| The present less `retention.ms` | It proves nothing after a deletion, or once the operator has raised the retention to stop the loss. |
| The lost offsets divided by the feed's rate | Rates differ a hundredfold between night and day. |
| The first remaining row of each producer ID | It would cover a long run and a gradual catch-up, but only for idempotent producers, and needs a scan until every producer of `DescribeProducers` has appeared. It is the best lead. |
