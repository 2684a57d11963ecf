# One history per key for all filters of OVER

## Problem

At eecf6710 each filter had its own operator with its own rings on the heap, which every checkpoint serialized. `OVER` was 42% of a
mix. The aims were state in the store, a third of the time in the mixes, and no loss on `standard.sql`.

**The state is in the store, pauses are 20% to 50% as long, and long `RANGE` sums take 0.57 times as long. The other aims for time were
missed: the `OVER` queries of the mixes take 1.05 to 1.19 times as long as before, and those of `standard.sql` 1.43 times. Checkpoints are 1.3 to 3 times as large.**

## Design

The `package-info` of `runtime.over` has the structure. This replaces the rings and chunks of [frame-history.md](frame-history.md).

| decision | alternative | why |
| --- | --- | --- |
| The plan keeps one `Over` per filter, with a common `groupId` | one node for all | Queries are added, suspended, blamed and accounted for as before |
| Rows once per key, in append-only chunks of 64 with a mask per filter | a ring per filter in a record | A checkpoint would upload every ring that got a row. Not built, but see below |
| A call keeps its history and lane for life, and epochs hide earlier rows | repacking at a plan change | No state is rewritten on the path of a step |
| Cursors and sums in a second record, which is not stored for short frames | in the history's record | 600 bytes per key of `standard.sql` would enter each checkpoint |
| The planner passes each call the condition on keys of its consumers | detecting unread results at run time | Nothing is stored for keys that no query lists |
| A group is one work item; a hot key is divided by operator group or time slice | dividing a group | Its lanes share one record |
| A `ROWS` frame that ends m rows early is `LAG(aggregate, m)` | a second cursor | It is exact for every aggregate. It costs a nested `Over`, which runs at the key's owner |

## Measurements

`bench-graph --tasks 1` with only the `OVER` queries of each workload, in nanoseconds per event for the whole graph. One run each,
old and new at the same time on two cores of a loaded Emerald Rapids. They cover 15 to 30 s of event time, so **rare keys had not filled their frames**.
All checksums were equal. *Pause* is the longest step of a checkpoint.

| workload | events/s | eecf6710 | 6742f0d8 | pause, ms | MB per checkpoint | MB of state |
| --- | ---: | ---: | ---: | --- | --- | --- |
| `standard.sql` | 2M | 330 | 472 | 124 → 28 | 25 → 74 | 163 → 99 |
| the same with 20 start times | 2M | 440 | 622 | 137 → 30 | 25 → 86 | 179 → 116 |
| mix 1 | 500k | 1,855 | 1,957 | 73 → 30 | 26 → 72 | 57 → 53 |
| mix 2 | 500k | 1,911 | 2,154 | 240 → 77 | 135 → 219 | 445 → 280 |
| mix 3 | 500k | 3,211 | 3,417 | 1,077 → 238 | 194 → 502 | 1,748 → 1,449 |
| mix 4 | 500k | 2,351 | 2,768 | 465 → 93 | 150 → 188 | 654 → 308 |
| mix 5 | 500k | 1,454 | 1,733 | 66 → 32 | 36 → 72 | 78 → 56 |
| mix 6 | 500k | 3,120 | 3,556 | 480 → 121 | 88 → 262 | 328 → 289 |
| options, 190,000 contracts | 250k | 3,968 | 3,725 | 551 → 97 | 125 → 347 | 691 → 369 |
| six 10 s VWAPs with different filters, at 4099e404 | 300k | 1,262 | 724 | 241 → 25 | 94 → 73 | 419 → 90 |

With real nodes on 8 cores for 110 s, at 4099e404, the delay stayed at or below 1.1 s after the start for a five-minute `MAX` at 2M
events/s (90 MB of state), and for six one-hour VWAPs at 300,000 events/s (13 bytes per event).

## Why sharing did not save time

The guess was that appends dominate, because each filter wrote its own lines. On `standard.sql` they were a third of `OVER`, and
sharing saved almost none of it: a record with 23 masks and 64 rows has six lines, and is sealed and trimmed. Meanwhile the row that leaves a frame,
which a ring finds by arithmetic, now takes a slot, a directory entry, a mask and the row. Those are up to four dependent cache misses for each frame and
visit of a key, and the frames of a key rarely share them. Finding the rows is 38% of `OVER`.

| change | effect |
| --- | --- |
| One record of slots per key instead of an array per call; long runs append only their last rows | `OVER` relative to the rest of the graph: 1.82 → 1.65 in mix 42864, 2.91 → 2.54 in mix 42867 |
| `LAG(x, 1)` caches its value in a slot | `LAG`, `FIRST_VALUE` and `COUNT(*)` relative to the rest: 0.21 → 0.15 in mix 42864 |
| Listing leaving rows in groups of four, and prefetching the row with its mask | none measurable |
| Prefetching a key's whole slot record | a loss: other operators evict it before it is read. Removed |
| Tiles of 512 or 192 keys instead of 2,048 | `OVER` gains up to 7%, and the whole of `standard.sql` loses 4% or 31%. Not adopted |
| At most 8 lanes per history, or 1, instead of 64 | `standard.sql`: 486 and 577 ns against 484, and 95 and 213 MB per checkpoint against 74. Not adopted |

## A second attempt at the leaving rows

**It gained about 3% to 6% on `standard.sql`, and nothing measurable on mix 42864. `standard.sql` still takes about 1.3 times as long as at eecf6710.**

`bench-graph --tasks 1` with only the `OVER` queries, in nanoseconds per event. All builds of a round ran at the same time on five cores of a
heavily loaded machine, and changed cores between rounds. The runs cover 15 s and 12 s of event time. All checksums were equal.

| build | `standard.sql`, four rounds | mean | MB of state | mix 42864, two rounds | MB of state |
| --- | --- | ---: | ---: | --- | ---: |
| eecf6710 | 337, 368, 359, 464 | 382 | 163 | 1,562, 1,766 | 327 |
| 983017d9, before | 488, 481, 454, 596 | 505 | 99 | 1,729, 1,760 | 261 |
| e1a9507c: masks and first rows are loaded in a loop of their own | 464, 444, 443, 549 | 475 | 99 | 1,859, 1,731 | 261 |
| e1a9507c, and cursors move with merged chunks (**adopted**) | 495, 438, 428, 588 | 487 | 99 | 1,644, 1,759 | 261 |
| 10af7bd9: e1a9507c, and a ring per frame and key (removed by 6297b3f7) | 412, 434, 446, 550 | 461 | 194 | 1,740, 1,795 | 333 |

Moving the cursors is below this noise. It was adopted because it removes `findPreviousFrame` and `sumPreviousFrame` from the profile, where they were 2.4% of `OVER`.
The ring was checked only by these checksums. It gained 3% over e1a9507c for twice the state, which includes filling the rings for the first time.

Per event, `standard.sql` has 0.13 visits of a key, 1.9 runs of a frame and 10.5 rows of a frame. Rows leave in 1.03 runs, 60% of which have one or two rows.
A loop with nothing but loads takes 11 ns per cache miss in 100 MB on this machine, and `Unsafe` is no faster there than `Memory`. So an estimated
4.3 misses per event explain only 50 of the 235 ns of `OVER`. **The guess that dependent misses dominate was wrong**: with one miss instead of
up to four, the ring still spent 37 ns per event in its loop over short runs. The profile is flat, and no method has more than a tenth of `OVER`.

| failed attempt | profile of `standard.sql`, one run each, where `OVER` is about 105 |
| --- | --- |
| Division of averages with the Vector API | 6.9 → 6.8, although a microbenchmark halved |
| The same, multiplying where all frames are full | 7.2 → 5.7, which is less than 1% of the graph |
| Prefetching each run's leaving rows while listing them | `slideFrames`: 42 → 63, because few misses overlap |
| Returning the buffers of cursors and sums to the pool early | no change of the sum |
| Prefetching the next chunk of runs that cross one; one pass per cache line over open chunks; a separate loop over slots | no change of the sum |

## What remains

[frame-rings.md](frame-rings.md) has since built the rings of the first item.

1. The cost per run, rather than per miss. An untested design: start from the ring of 10af7bd9, and where runs are short replace its loop per run by one over all
   rows, as `accumulateChanges` does, with an address per run that wraps without a branch. That loop can also update the sum, and needs no prefetch.
   The estimate is 12% of `standard.sql`. To pay for its memory the ring must replace the history for such frames, with the rings of
   one filter shared by all lengths. A queue of leaving values in each slot would gain only about 10 ns per event, by the counts above.
   In mix 42864, appending, trimming and sweeping cost more than leaving rows: per event, 0.09 records are created and 0.11 are resized.
2. A key with few rows pays 32 bytes and 8 per lane in each history. With 500,000 keys those records are most of a checkpoint. Masks could be as wide as the open chunk.
3. A lane without a filter needs neither a mask nor a cursor.
4. The constants of `CostModel` for `Over` were not calibrated again.
5. `RANGE` frames that end before or after the current row, and a half-life for `EMA`, other than through a variable alpha.

## Bounds that the earlier tests had

A review ran the size cases of the earlier `OverOperatorTest` on frame groups: one key, one `SUM` of integers below 10,000, a row per nanosecond.
None of the earlier bounds holds. `GroupMemoryTest` has the cases again, with bounds at today's sizes, so that they cannot grow further unnoticed.

| case | earlier bound | measured | cause, from reading the code |
| --- | --- | --- | --- |
| log of a `RANGE` frame of 50,000 rows | 125,000 B | 271,384 B | A field has whole bytes and one base for all keys and chunks, so times take 3 B. The regular times of this case favored the earlier codec. |
| checkpoint after 140 rows, `ROWS 100000` | 1,300 B | 43,808 B | The last page of the log is uploaded again. That is at most 64 KiB per log, not per key. |
| checkpoint after 10 rows, `ROWS 1000` | 300 B | 884 B | The same, and the whole record of the key |
| first checkpoint, `ROWS 1000` | 2,300 B | 3,251 B | not examined |
