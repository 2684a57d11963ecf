# Records that are ahead by less than the skew

## Problem

On a `CreateTime` topic, one record 30 s ahead made the next 90 late, and a bar had the volume 10 instead of 100. [Arrival bounds](fast-clocks.md) only
rejected records beyond `'max-future-skew'`. `LogAppendTime` topics were safe, because a record counts as no later than its arrival.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Objection |
| --- | --- |
| Cap a record at the time of its arrival bound | A bound is an *upper* limit of the arrival, by about 0.5 s. With 0.2 s of lateness, 0.3 s of punctual records would still be late. |
| Cap it at a lower limit, one closed range per wait | Right, but a producer whose clock is 300 ms fast is ordinary. It would cost two transactions and two holds a second, use up 16,384 bounds in 2.3 hours, and stop output without a coordinator. |
| Let a flagged record raise no watermark | If every producer is ahead, the watermark never moves. |
| Count a record fully only if it is near the watermark | A replay that starts with a lower watermark never converges. |
| Subtract a recorded **lead** from the time that a record counts as | Chosen. |

A lead needs no end, because it does not depend on the time: it is as good for the millionth record of a fast producer as for the first. It also has no state, so a replay can
begin at any offset. Too high a lead costs only latency, which is what makes the rest simple:

- **It is measured from a lower limit of the arrival,** the start of the last request that did not show the offset. Without one, as after a restart, the record raises no watermark.
- **The catalog is bounded without losing history.** An isolated record gets a closed lead, and a second within the hold time opens it. The hold time doubles with the number of leads. In
  `ClockLeadTest`, 100 records at intervals of 3 s in a table of 256 partitions leave under 70 leads.
- **The limit of arrival bounds no longer evicts** ([K9](bugs/K9-arrival-bound-limit.md)). A record that can get no bound is accepted with a lead.
- **One clock suffices.** A leader that has heard from no other node, or a worker without a leader, can propose leads, though not bounds.

Raising and lowering a lead have the safety condition of a bound: no held reader and no committed output has passed the offset. So records that 0.3.0 has read get none, and no
upgrade offset is needed.

## Details that were not obvious

- **Leads have a frontier of their own.** The first design shared that of the bounds, so a record inside a bound that rejected its neighbor could get no lead.
- **The tolerance is 50 ms, not a part of the lateness.** With a minute of lateness, a record 25 s ahead would otherwise take 25 s from producers that use all of it.
- **A worker that is 300 ms slow would have requested leads forever,** and the leader, with the later of two clocks, would have granted none. The leader's probe now carries its time.
- **A reader compares with the time at which it first saw the offset,** not with its clock. It therefore finds future records in a backlog, and during an outage of the coordinators.
- **A growing lead is raised by twice its growth.** A burst of 351 records that were 0 to 35 s ahead had cost 176 transactions, each with a hold. It now costs 9.
- **A reader lowers a lead only at the end of its partition.** In an old backlog every record looks punctual.
- **The leader's search decodes the records that it finds.** A fast host often sets the Kafka timestamp of a record whose event time is right.

## Unset timestamps

A timestamp of -1 or 0 counted as a time in 1970, so every such record was rejected. It now counts as absent, from end offsets that the first new leader records. Accepting those records broke every
search of the timestamp index, which passes over them: a time range would have been empty. `TimestampIndex` therefore reads the record before the one that it finds, and gives up the index if that has no timestamp.
A partition that mixes live records without timestamps with backfilled ones that have old timestamps can still mislead it.

Ignoring `CreateTime` altogether would be the simpler rule. It would lose that index, and the cap for records that precede their table.

## Measurements

`bullpen bench --rate 2000000 --duration 40s --workers 2 --threads 3`, on 8 cores of a shared machine, once per kind of topic. The generator was changed for the second run. Both verified. In the last 15 s, the
p99 latency per interval was 607 to 767 ms with `LogAppendTime`, and 575 to 782 ms with `CreateTime`. Both took about 20 s to work off their start.

On real processes, 0.3.0 first committed 41 late and 14 rejected records for one future record and for unset timestamps. After the upgrade, 2,232 further records had none of either. They included leads of 0.5 to 20 s, a producer that stayed 5 s
ahead, and the timestamps -1 and 2^63 - 1. Output was 0.5 s old beside that producer, and `verify` accepted all of it.

## What remains

On an intermediate build, seed -2 did not finish its queued statements within 120 s after a stall. They were still progressing, and none had been repeated for a lead. The cause was not found, and that seed passes on later builds, whose events have
another order. `TimestampIndex` can add 2 s per stream to a statement, if an open transaction hides the record that it reads.

A record is found only while its time is still ahead. [K20](bugs/K20-future-record-read-late.md) lists the intervals.

## Rules in release 0.4.0

These complete [the semantics](../docs/semantics.md#fast-clocks). While all producers are punctual, nothing is recorded and nothing waits.

A single record gets a lead of its own. If another follows within a second, the lead stays open for all later records of the partition, until none has needed
it for a second. A producer that stays ahead thus needs no coordinator, and results follow the wall clock, as with `LogAppendTime`. If it pauses, the results of
the other producers wait for its next record, or for the end of the lead. A lead that keeps growing is raised by twice its growth. If such records are among the last 256 of a
silent partition that blocks its table, the coordinator raises the watermark once a second as their times pass. A table with an `'idle-timeout'` follows that option instead.

A record can make others late only if no node sees it before its time has come:

| Situation | Who sees the record | Within |
| --- | --- | --- |
| A query is reading the partition, even far behind | its reader, with each fetch | about 0.1 s |
| That reader waits for a coordinator | its reader, unless it restarts first | 0.25 s |
| That reader has stopped fetching, or its worker has just failed | the coordinator, in Kafka's timestamp index | 2 s, or the time of a recovery |
| The table has no query, or its workers are down | the same | 0.25 s |
| No coordinator has run for 2 s | each worker, in the index; it keeps the leads in memory for the next leader | 0.25 s |
| No node runs, or the table does not exist yet | nobody | |

A record whose time has passed by then cannot be told from a punctual one, and the records that it makes late are in the late topic. The index
lacks records without a timestamp, and the search pauses under an exceeded quota. `LogAppendTime` has none of these limits.

- The index returns only a partition's first future record, so the coordinator fetches up to 4 MiB of its unread successors per search. It bounds the rest unread, and gives it the skew as its lead.
- Times are those of the later of the workers' and the coordinator's clocks, so one slow clock has no effect. A coordinator that has heard from no other node records only leads.
- Leads and bounds are removed with their records, and never earlier. The second for which a lead stays open doubles with every 410 leads of a partition, or
  fewer if the table has more than 16 partitions. That limits a partition to about 8,192 leads, and a table to about 131,072.
- A producer that stays beyond the skew needs one bound per partition for each period of its excess, such as 49 minutes for a clock
  that is 50 minutes fast, or of the skew if that is longer. A partition keeps at most 16,384 bounds, or its share of 1,048,576 if the table has more than 64, but at least 512.
  The coordinator's search uses at most half of them. At the limit, such records are accepted with a lead.
