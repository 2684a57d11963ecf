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
