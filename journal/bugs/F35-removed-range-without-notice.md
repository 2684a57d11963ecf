# F35: A time range lacks removed rows if the oldest retained record is late

- State: fixed
- Test: `CompleteAnswersTest.refusesARangeWithRemovedRowsBeforeALateRecord`
- Found by: the independent test of readers

`RangeSeek` took one retained record with an old Kafka timestamp as proof that the removed ones were older. Producers' timestamps need not increase.

A point from the timestamp index now counts only if nothing was removed, if a retained mark precedes the range, or if the broker assigns the
timestamps. Without it the range would have taken the path of K17, which is gone too; its file has the cost.

The script passes after the fix: the range is refused.
