# K17: A time range assumes that removed records do not matter

- State: fixed
- Test: `CompleteAnswersTest.refusesARangeWithRemovedRowsBeforeALateRecord`
- Found by: the developers, who recorded it in `replays.md`

Without a retained seek point, a range was answered if the oldest retained rows preceded it, with a notice that they might be late. If they
were, rows were missing. No number of retained records can exclude that, so the assumption is deleted and the range fails with `55000`.

Cost: once a partition has lost records, a range needs a standing query's mark, or `LogAppendTime` and a live feed.

`ReplayStatementsTest.refusesARangeThatRetentionHasCut` asserted the assumed answer, and now asserts the refusal. `seeksToAMark` checks the time
in the message instead. `explainsAFullRowsFrameAfterRetention` now records a mark, with unchanged assertions.
