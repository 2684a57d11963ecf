# K14: A lost record can lie after the declared gap

- State: fixed
- Test: `GapEndTest.resumesAboveALostRecordThatWasAheadOfItsTimestamp`
- Found by: reading the code

The gap ended at the time of the next remaining rows. That is too early if a lost record was ahead of its timestamp, or if those rows are all late
(`GapEndTest.resumesAboveLostRecordsThatPrecedeALateBurst`).

The only rule that bounds an accepted record is `'max-future-skew'` after a time at which it existed. So the gap ends that long after the broker's timestamp
of a successor. Without one, which includes every `CreateTime` topic, and after a truncation, it counts from the current time. A larger sample of the
remaining rows was considered, and would still be an estimate.

The cost: each gap is 1 minute longer by default, and on a `CreateTime` topic it includes the whole retained backlog. A feed that replays history, or a table with a
very large skew, needs a new query with a `'start'` instead. With `'max-future-skew' = 'off'` a lost record can have any time, so no bound exists.

`SourceGapTest` and `SeveralStreamsTest.resumesEveryFailedQueryAfterOneTopicWasReplaced` assumed the early end. They now add the skew to the feed's duration and to
both limits of the gap's length, and assert the same otherwise.
