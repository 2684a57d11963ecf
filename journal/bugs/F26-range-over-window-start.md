# F26: A RANGE frame over window_start measures window_end

- State: fixed
- Test: `WindowExamplesTest.measuresARangeFrameInItsSortKeyAcrossClockChanges`
- Found by: the independent test of SQL

On daily bars in New York, a frame of one day omitted a bar that started 24 hours earlier, and included one that started 25 hours earlier. The
binder accepts `window_start` as the order, but frames measured event time, which follows `window_end`.

Where a zone makes windows differ in length, the frame now carries the window, and the engine and the reference compare starts. `preceding` remains
as an upper bound in event time, so retention, snapshots and the required history need no other case. Refusing the query would have been shorter,
but it is valid SQL that ran before. The start of a session or of `CUMULATE` was never accepted as an order.

Stored plans keep their meaning, so their checkpoints restore and `verify` accepts their output. Cost: such a frame retains up to one more window length of rows. The script passes.
