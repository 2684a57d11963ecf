# N66: A past start skips compacted rows that were dated ahead of their arrival

- State: fixed
- Test: `CompactedStartTest.failsIfACompactedRecordCanFollowTheStart`
- Found by: the independent test of the fixes of retention

The fix of N45 took a Kafka timestamp before the start as proof that all earlier offsets precede it. A row may be `'max-future-skew'` ahead of its timestamp, so the proof now needs that margin.

A start within that margin of a compacted offset fails again, as in N45's script, because nothing shows that the missing rows precede it. The test's start moved by that minute.

An independent reading found that the replaced test follows the fix, with the same assertions and two more failing offsets.
