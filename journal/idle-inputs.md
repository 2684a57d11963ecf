# What an idle input follows

## Problem

With `'idle-timeout'`, an advance is recorded in the catalog before it takes effect. Three scripts on real processes showed that the choice of its target was wrong.

| Case | Before | After |
| --- | --- | --- |
| 1,000,000 trades/s on 8 partitions and 2 tasks; a ninth falls silent; timeout 2 s | lag 18 s after 30 s, and growing | 0.9 to 1.0 s, as before the silence |
| The same with 2,000,000 trades/s on 63 partitions and 4 tasks | lag 15.6 s after 30 s, and growing | 1.0 to 1.4 s |
| A join with a stream whose last record is an hour old | no row in 60 s | rows as soon as the join's interval has passed |
| A late and a rejected record behind 1,000,000 rows that wait for a silent partition | not committed in 30 s | committed |

The first two were measured once each, on eight reserved cores of a shared machine, and the others on three. The earlier figures are from the original report.
In that join, killing either coordinator or either worker raised the lag to at most 3.8 s in samples a second apart, and it was back at about 1 s within 4 s.

## Throughput

A reader stops two steps above the table watermark, and the idle partition was raised to the readers' watermarks once a second. So each second admitted two steps.

| Option | Outcome |
| --- | --- |
| Advance more often | Rejected by argument: 8 transactions a second for 2,000,000 events/s on one task, and still a limit |
| Readers fetch without bound while a partition is idle | Rejected by argument: gives up backpressure, and a backfill goes to disk |
| Record once that the partition is idle, omit it from the minimum, and record a watermark when it returns | Not built. It adds no latency and needs no leader meanwhile. But finality would no longer follow from the recorded watermarks, on which the verifier, standbys, `TruncationGuard` and previews rest. It also runs through an outage of Kafka (K11). |
| **Follow the watermark at the end of the log** | Chosen. `EndWatermarks` decodes the last 32 records of each partition that is not read to its end. No stored format changes. |

The scan gives a lower bound, so a wrong guess delays output and makes no record late that a faster reader would have accepted.

- An open transaction hides the last records, and a busy transactional producer always has one. The scan then keeps its range until it can read it.
- Each advance holds all readers. Under overload that would cost throughput and gain nothing, so the next one waits until the readers have used half of the lead.
- A partition became idle only one timeout after its reader reached the end. A backfill thus waited once for each partition that ends within it. Now the other partitions' backlog counts as evidence of the silence.

## A silent stream

The watermark rose by the time since the last advance. The age of the last record, and every outage, recovery and pause, stayed in it for good.

- In a dataflow with an active stream, it follows that stream. The clock would pass a replay that is slower than real time, and make its records late.
- Otherwise it is a function of the time since the last arrival, and not of earlier advances.

| Origin of that time | Finding |
| --- | --- |
| Jump to the current time | Makes the rest of any paused replay late |
| The least delay ever seen | A feed that has fallen ten minutes behind loses ten minutes at its next pause |
| Each arrival | A late record moves the origin and leaves the stream further behind |
| **The last arrival that raised the watermark; its Kafka timestamp if no leader saw it** | Chosen |

That made the rest of a replay with old `CreateTime` timestamps late if it paused while a leader first saw it. [N233](bugs/N233-idle-timeout-overtakes-backfill.md) stores the origin, and limits the jump.

Advances of a silent stream were up to a minute apart, which delayed its last windows by as much. That backoff now begins only when no result can be pending.

## Earlier faults

Four things delayed the next advance beyond the timeout after a fault that no producer could notice.

| Cause | Change |
| --- | --- |
| A recovery of the workers restarted the timeout | The highest offset that a reader has reached is kept |
| An update that had waited for a recovery counted as slow, and paused the next for up to 15 s | Only the time under the hold counts, and only if two in a row are slow |
| Listings a second apart dated the last record, and the end of the timeout | The readers' reports date it, and a listing follows the timeout at once |
| A new or paused leader assumed an outage, and waited 12 s | Readers report since when their fetches have been answered without a gap |

After an outage of Kafka, producers still get their time to reconnect (K11). The input is then not known to be silent.

## Side outputs behind a backlog

| Option | Outcome |
| --- | --- |
| A second cursor in the reader, which discards rows | Not built. Arrival bounds, truncation checks, holds and standbys would each need to know a second read position. |
| **A side-output pass** | Chosen. It is a dataflow, so all of those apply. Only its trigger is new, and that it keeps the future offsets during the wait. |

A reader that has stopped does not learn that its partition grows, so `WaitingBacklogs` lists the offsets. My first trigger needed a dataflow that commits nothing, and missed an input that advances
slowly. The idle monitor at first took the pass's readers for the dataflow's, saw no backlog, and waited for one more timeout.

## Rules in release 0.4.0

These complete [the semantics](../docs/semantics.md#silent-partitions). The time in which a reader is behind does not count as idle, unless another partition's backlog also continues for that long in event time.

The watermarks are those at the end of the topic, not those of the readers, so an idle partition limits no throughput. Advances are half the timeout apart, at least 0.1 s and at most 1 s.
So a silent input adds at most the timeout to the latency, plus one catalog transaction. The last two rules never pass the current time less the allowed lateness; with `'max-future-skew' = 'off'`, the second can.

Each advance records the stream's delay, so a new leader continues the same clock. If no leader has done so since the last record, its Kafka timestamp counts as its arrival.
A `CreateTime` may be that of a paused backfill, so it moves the watermark only until the pending results are final, such as to the end of the last window. The rest of that
window is then late, so leave the option off during a backfill that pauses. With `'max-future-skew' = 'off'`, the time counts from the end of the timeout instead.

An outage is not idleness, and neither is the time that a producer with default settings may need to reconnect. Idle partitions hold the output meanwhile:

| After | The timeout starts again in |
| --- | --- |
| A failed or delayed answer from Kafka, or a lack of in-sync replicas | 12 s, plus its duration up to 60 s |
| Another broker has become the leader of a source partition | 72 s |
| A pause of the coordinator | At once if the readers have had no delayed answer, and otherwise as after one |
| A coordinator has become the leader | 12 s if the readers have had a delayed answer or have just started, or 72 s if a replica of the source is out of sync. Otherwise it continues. |

Each advance pauses the readers for one catalog transaction and needs a leader, so heartbeats are the better choice for a partition that is always silent. Advances are rarer in these cases:

| Case | Time between advances |
| --- | --- |
| The readers are behind | Half of their lag |
| All partitions are idle, no query joins streams or has a union, and all rows and windows are final | A twentieth of the idle time, up to 1 minute |
| Two advances in a row were slow | Three times the shorter duration, up to 15 s |

Under a [quota](../docs/kafka.md#quotas), idle partitions follow the readers' watermarks.

The catalog keeps one advance per partition for each [interval between marks](../docs/query-lifecycle.md#start). If the partition has a late or rejected record
in that interval, it keeps one for each time that the partition fell idle, until retention removes those offsets.
