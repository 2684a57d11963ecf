# Encoding and merging rows between tasks

## Problem

Every source row crosses one ordered exchange. The budget for sending, receiving and merging seven columns is 40 ns per
row. **It is not met with more than one task.**

## Design

- Words travel as differences from the first of their block, in the fewest whole bytes: 21 bytes per row in place of 56.
- A string is sent once per channel. Codes are dense per channel, because a table per sender over the sender's whole
  dictionary would grow with senders times strings.
- Senders do not sort. The receiver packs key ID, 20 bits of time and the row index into a word, runs three counting
  sorts, and compares only the rows that remain tied.

## Measurements

One thread runs all tasks in turn. A step has 49,152 rows per task, 40,000 Zipf keys, microsecond timestamps and three
string columns, one of them 10% NULL. Figures are thread CPU ns per row on a shared 8-core AMD EPYC machine with a load
average of 10 to 18.

Separate processes could not rank the variants: the medians of one variant ranged from 58 to 89. So the variants below
took turns step by step in one JVM, three times. That leaves the caches cold for each step.

| variant, each including the previous | median step | best step |
| --- | --- | --- |
| buffer the whole step, then encode per task (e012c3b) | 93, 85, 87 | 54, 53, 53 |
| plain arrays for the row lists | 91, 85, 83 | 53, 54, 53 |
| encode each batch on arrival | 92, 85, 94 | 56, 55, 57 |
| no branch per NULL string (a3faba8) | 84, 82, 77 | 50, 51, 52 |

The last variant, in a process of its own, one run each:

| case | median step | best step |
| --- | --- | --- |
| 1 task | 33 | 29 |
| 4 tasks, millisecond timestamps | 72 | 53 |
| 64 tasks, 16,384 rows each | 94 | 67 |

## Wrong guesses

- A profile put 18% in the loop that appends to the row lists. Replacing the lists gained about 2 ns.
- Encoding each batch while it is in the cache gained no time. It stays because the sender holds 21 bytes per row of a
  step in place of 56 and more, and because a new dictionary only ends a block, which removed the re-interning code.
- Transparent huge pages did not help: 95 with them and 77 without, one run each.

## Roofline

In isolation, a gather costs 0.6 ns per value within a batch and 0.9 ns across seven step-sized columns, and a counting
sort costs 1.6 ns per row. The two gathers and three sorts are therefore 15 ns. Packing, string codes and hashing are
estimated at 13 ns more. In the profile, gathers are the largest item (28%), and the receiver takes about two thirds of
the total. Its seven columns are 2.75 MB, against 1 MB of L2 cache.

Not tried: fusing the sender's gather with packing, keeping received columns narrow until they are gathered, and
skipping the encoding for rows that stay in their task.

## Several exchanges of one stream

A mix needs four orders of about ten columns, and the budget for all of them is 300 ns per event. 0fdf4f70 and b558e7fd made these changes
together, so none has a time of its own.

| change | reason |
| --- | --- |
| Exchanges with one input and routing share a channel | `(instrument, market)` needs only another pass by key and its own gathers. The passes by time are shared. |
| A frame orders its rows by lane: unsplit, slice, owner copy | The receiver no longer looks up split keys, and only split rows are sent twice. |
| The sender gathers and packs a column once for all tasks | It replaces a copy, and a gather, a scan and a pack per task. Frames are then copied from the packed bytes. |
| The pass by key visits only the step's keys | It visited every key ever seen, up to 524,288, three times per step. |
| A pass by source partition, once many rows tie | With millisecond times, a frequent key has hundreds of rows per time, which a comparison sort ordered. |
| A code cache per channel for strings that are not the routing key | Their hash lookups were 1.3% of mix 2, the exchange's largest item. |

The exchange was 13.3% and 14.5% of the profiles of mixes 5 and 2 on 8 tasks at 0fdf4f70, where the planner still opened needless routings, and
9.0% of mix 1 on 2 tasks at d8adfb2f. No method exceeds 1.1%. Three channels and one regrouping of ten columns have a roofline of about 130 ns,
by the unit costs above.

Not tried: packing a row once for all channels, and evaluating filters before the secondary exchanges so that they carry one mask in place of five columns.

## Frames that depend only on their rows

A shard can move, or have a replica, only if no frame refers to an earlier one. So a frame carries its own strings. With 64 shards and steps of 100 ms at 2M events/s, it has about 50 rows,
and a string hardly repeats in it.

A frame is now a sequence of bit-packed columns with the bounds of its own rows, where it had the words of its whole batch. These are its bytes per row for the three largest channels of mix 42864, with 64 shards on
eight workers:

| column | bytes | how |
| --- | --- | --- |
| time | 3.5 | distance from the lowest. Detecting microseconds removes 10 bits more. |
| sequence | 1.6 | varints of the differences, since the partition is in the high bits |
| instrument, up to 16 bytes | 2.2 to 3.5 | each distinct string once, without the common prefix. Digits later took half a byte each. |
| two other strings | 1.2 to 1.8 | the same |
| a double | 6.7 | random bits |
| four other columns | 4.7 | NULL rows have a bit and no value |

That was 20.5 bytes, before the two later changes, against about 29 for the packed words with strings that were sent once.

With all changes, 64 shards on eight workers send these bytes per event of mix 42864, in the first second of `bench-graph`. Checkpoints and the transport's headers are not counted.

| rows, in four routings | results to their writers | results to Kafka | total | 2c594c4d, end to end |
| --- | --- | --- | --- | --- |
| 77 | 29, or 73 without compression | 35 | **141** | 290 |

The sender finds a frame's distinct strings in an array by code that is never cleared, because its numbers grow from frame to frame. A small hash table would stay in the cache, but must branch on
collisions, or else repeat a string depending on its code. The receiver decodes consecutive frames into one block, a column at a time, and looks up their strings in groups of 128.

`basic.sql` with 64 workers in one thread, in ns per event of stages 0 and 1. Each pair ran at the same time, once, on a shared VM.

| code | stage 0 | stage 1 | bytes per event |
| --- | --- | --- | --- |
| a frame of packed words, with a hash map for its strings (bc06f7ac); this design (dfc9b56a) | 131; 109 | 165; 140 | 15.4; 13.9 |
| 2c594c4d, whose strings were sent once per pair of tasks; this design | 85; 109 | 121; 142 | 14.6; 13.8 |

A sender with at most one local receiver in 16 then stopped translating its strings to the task's dictionary, which had been 7% of the exchange's samples.

**The loss against 2c594c4d remains.** The exchange's samples are 188 ns against 146. Looking up half a string per row at the receiver is 18 of them, and finding and copying it at the sender 25.
One thread runs all 64 shards here, so each of those accesses misses the cache, which a real worker's would not.

The whole graph then cost 461 ns against 322, because frames and fragments added fixed costs per shard. Joining the fragments' messages without streams had 4% of the samples, but gained nothing
measurable: 1.07 and 0.99 times the time in two pairs.
