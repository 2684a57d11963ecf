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

## Rules in release 0.4.0

These complete [the start of a query](../docs/query-lifecycle.md#start).

`'latest'` is a whole second above the topic's newest event time and above everything already processed. On an empty
topic whose watermark has not advanced, it is the beginning. A query with a future start changes it for no other query.

The newest event time is that of the last 262,144 records, divided among the partitions, or of the last 4,194,304 where the
Kafka timestamps leave room for a newer one. The first query on a stream then looks up, in Kafka's timestamp index, the first record
that could be at or after the start, or could have raised the watermark further. If that record precedes the scan, the query reads from
there, so no row is skipped. It shows no results until it has read:

| Topic | What the first query reads before its start |
| --- | --- |
| live | at most the last `'max-future-skew'` (1 minute) |
| event times trail the Kafka timestamps by more than that | the records of that delay |
| `'max-future-skew' = 'off'` | everything after the last mark, or the whole topic |

The watermark at that earlier offset comes from a scan back to the first record whose Kafka timestamp allows a higher one. If that
takes more than 16,777,216 records, the query reads from the last mark or the oldest retained offset instead.

`'earliest'` and timestamps start from **marks**: the offset and watermark of each partition, which the catalog keeps
for every 10 minutes of event time that contain a checkpoint. A healthy dataflow that is removed leaves its start, its last checkpoint and its read positions as marks. Without a mark they start at the oldest retained offset.
If retention has removed the beginning of an interval between two marks, the query skips the rest of that interval with
a notice, so that a record that was late stays late. After the last mark, the [archive](../docs/kafka.md#records-that-wait) gives the watermark of the expired records.
If it lacks them and they matter, the query skips likewise to the position of the running queries. Beyond 1,100 marks, which is about a week, the older ones are thinned.
If the first records to read were once compacted, the query skips the compacted offsets that precede a record whose Kafka timestamp is `'max-future-skew'` before its start, as if they had expired.

### Expired rows

If a partition has lost records, a timestamp is accepted only with a proof that all of their rows precede it. Otherwise the statement fails with
`55000`, and names the first time that has one. Retained rows are no proof, because they may all be late.

| Proof | First accepted time |
| --- | --- |
| A mark or a recent checkpoint after the lost records | Its time. If a query began at `'earliest'` after a loss, at least the time that was accepted then. |
| A reader that has passed them | Its watermark, plus the lateness, `'max-future-skew'` and the highest [clock lead](../docs/semantics.md#fast-clocks) |
| `LogAppendTime` | The timestamp of the first retained record, plus the skew |
| `retention.ms`, if the topic has no `retention.bytes` and still has an older row | The end of the retention, rounded up by at most 1% of it, plus the skew. At least the partition's first row plus the lateness. |
| The leader has seen their offsets, at the latest during this statement | That time, plus the skew. With `'max-future-skew' = 'off'`, at least the first row plus the lateness. |

`'earliest'` is never refused, and reads all retained rows. A query with windows then omits those that retention may have cut, and a notice gives its start. So does one from `'latest'` in an empty topic.

| A partition that has lost records | The windows begin after |
| --- | --- |
| has rows | Its first row plus the lateness. If one jump spans most of the time of its first 100 rows, the row after that. |
| is empty, and a query has read it | Its watermark plus the lateness |
| is empty and unread, beside others | The end of `retention.ms` plus the skew |
| is unread, and the topic is empty | The time at which the leader first saw that. To replay old records, create the topic again instead of deleting its records. |

These are estimates, as is `'latest'`, and miss a loss if many of the retained rows are late. A timestamp has no such exception.
