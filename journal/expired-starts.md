# When a start time is complete

## Problem

A query whose `'start'` lay among expired rows committed a window with 150 of 600 rows. [N225](bugs/N225-expired-start-has-partial-window.md) had bounded the expired rows by the first retained one.
That fails if the partition is empty or that row is late, and a query that joined an `'earliest'` dataflow was not checked at all.

## Options

| Bound of the expired rows | Finding |
| --- | --- |
| The highest of the first n retained rows | n + 1 late rows defeat it, and on a sparse topic it refuses n rows' worth of complete time |
| Kafka timestamps of retained `CreateTime` records | A late record has an old one as well |
| The current time less `retention.ms` | Wrong after a change of the setting, or `DeleteRecords` |
| Only marks and arrival times | Always right. But a new table on a week-old `CreateTime` topic could not start yesterday. |
| **Marks and arrival times, and `retention.ms` if an older row is still retained** | Chosen |

Kafka removes whole segments, so a topic that `retention.ms` limits nearly always has rows that are older than it. A longer setting or a manual deletion removes that evidence.
It is wrong only if records within the retention were deleted by other means, and the first one that remains is out of order to before the end of the retention.
A feed that had a gap one retention ago has no such evidence, and a new table then accepts only times after its creation.

An accepted row can be `'max-future-skew'` ahead of its arrival, so each arrival time counts that much later. A table without that option has no proof but marks; the clock and the first row stand in.

## The named time must be accepted

Three of the bounds move. The statement therefore keeps its listing and the current checkpoint in `RecentOffsets`, and rounds the end of the retention up. After a change of leader, the time can be later.

## Dataflows from 'earliest'

Their checkpoints show nothing about rows that had expired before. A field in each dataflow and mark was my first plan, and would have had to follow merges and rebuilds.
Retention only moves forwards, so one time per stream does: `StreamEntry.completeNanos`, below which no mark counts.

`'earliest'` itself committed partial windows. It cannot be refused, and the proven bound would often omit all retained rows. A query with windows now starts above the first retained row of each partition that
has lost records. One without windows reads every row, in the same dataflow. The start is recorded as any other, so the reference needed no change.

My first version left an empty topic that no query had read at the beginning, because nothing tells it from one that was purged for a replay. That is the default start after a quiet night under a short
retention, and gave a partial day. Windows now begin at the present there; the replay gets a notice instead of a wrong count.

Many late first rows still hide a loss ([N225a](bugs/N225a-earliest-estimates-expired-rows.md)).
