# Nexmark, quotes and long strings

## Problem

Joins of streams had no workload. The targets were a p99 of 2 s for thirty `ASOF` queries on four cores, and five times Flink's events per
CPU-second on every append-only Nexmark query. The first was met at the first attempt. The second is missed on 14 of 15 queries.

## A feed of several streams

| option | verdict |
| --- | --- |
| An independent generator for each stream | Trades and quotes would have unrelated prices, and bids would name auctions by a second clock. |
| One topic with a tagged union, as Nexmark has | Every query would decode all events, and none would merge topics. |
| **One sequence of event IDs, of which each stream takes fixed positions in a cycle** | A shard already simulated all prices and kept its own partitions. It now also keeps its own stream. |

The figures count the records that a query reads, so q3 and q8 cannot be compared with published figures, which count all events.

## What the engine refused

| SQL | change |
| --- | --- |
| q3, q20: an inner join on keys alone | It is the interval join with infinite bounds, and the operator did not change. `WHERE` terms of one input now precede such a join, because it never frees a row. The reference rescanned all left rows for each batch, and now finds them by key. |
| `TUMBLE(TABLE trades, ...) t ASOF JOIN quotes`, in 11 of the 30 queries | The rows had become window results, so the error asked for `window_time`. The window now applies after the join, as it does after a reference table. |
| q12, in processing time | Not added. No reference could check it. |
| `LAST_VALUE(bid) FILTER (...) OVER w` without `IGNORE NULLS` | Kept, because the error says what to add. |

In the cookbook, a beta from `level / LAG(level)` was wrong in its fifth digit, because a quotient of two `DECIMAL(38, 6)` sums keeps six places. The page casts to `DOUBLE`.

## The comparison

We expected the target to be easy, because three queries on trades had given 43 times Flink's efficiency. The first run gave 0.7 to 2.5.
In a profile of q2, which reads no string, interning the three string columns was 53% of the task time. In q20 it was 38%, in the decoder, the exchange and the join.

| change | reason |
| --- | --- |
| A column with strings of 16 bytes or more is only copied, until a step first reads it | The reader does not know the plan, and a new query may read rows that are already buffered. Those are interned when they are released. Skipping the column would need a second fetch. |
| A source dictionary restarts at 768 KB if its text has not repeated | It had grown to 32 MB, with a cache miss for each probe. Identifiers below 40 bytes are exempt, because keys that report in turn repeat late. |
| A slot holds the spare bits of the hash, and a copy between dictionaries reuses the hash | A probe for a new string no longer reads other entries. |
| `DATE_FORMAT` has a kernel, which formats once per second | It was a cast, substrings and concatenations for each row. |

The changes were **not timed one by one**. q2 and q12 show mostly the first, and q0 the second and third. Profiles of 2.8 million bids on a busy machine
suggest the last: q10 fell from 11.5 to 5.3 s of task time, and q0 from 7.5 to 6.4 s. The second run also had other JIT options and another host, so Flink's figures are the control.
The main job was not timed with these changes.

| query | Bullpen before and after, in thousands per CPU-second | Flink in the two runs | ratios |
| --- | --- | --- | --- |
| q0 | 322, 502 | 303, 275 | 1.1, 1.8 |
| q2 | 467, 1,541 | 647, 845 | 0.7, 1.8 |
| q3 | 149, 321 | 177, 235 | 0.8, 1.4 |
| q11 | 469, 1,313 | 211, 241 | 2.2, 5.4 |
| q12 | 695, 1,729 | 396, 583 | 1.8, 3.0 |
| q14 | 495, 509 | 466, 375 | 1.1, 1.4 |
| q20 | 188, 261 | 75, 115 | 2.5, 2.3 |

## What remains

Five times Flink on q2 would be 237 ns per record. Fetching, lz4 and record framing took about 200 ns in the profile, so that needs a decoder that costs almost nothing.
On q0 it would be 730 ns, of which compressing the random text of the output takes another 230. These were not built:

- Operators that accept strings without a dictionary index, so that a payload is never hashed. It is now interned in the source, after each exchange and in a join.
- Encoding the results of a stateless query before the exchange that orders them.
- `REPLACE` and `CHAR_LENGTH` on bytes, for q14.

The reference needs 3 to 23 µs per record of a query that it cannot sample by key, which was most of the time of each run. The first run lost four queries to its timeout.

## A wrong guess

After a pause of quotes, latency rose by one second per second for 9 s, which looked like a stall. But a paused backlog has one send time, so that is how draining it looks.
Four cores caught up at only about 2.5 million events per second, although 2.45 of them sustain 2.2 million. That has not been profiled.

## The script and the feed in release 0.4.0

| variable of the script | default |
| --- | --- |
| `RATE`, `HEAP`, `FLINK_TIMEOUT` | 150000, `6g`, `40s` |
| `BASE_PORT`, `LOG_DIRECTORY`, `REPORT_DIRECTORY` | 7400, `/dev/shm`, `.build/reports` |

Each kind of event has its own topic. The [generator's](../docs/benchmark.md#the-feed) schedule and disorder apply.

| property | value |
| --- | --- |
| persons, auctions, bids | 2%, 6% and 92% of the events, of about 200, 500 and 150 bytes; `extra` is random letters |
| auction of a bid | the newest whose ID is a multiple of 100, for half of the bids; otherwise one of the last 100 or the next 10 |
| bidder, seller | likewise for three quarters; otherwise one of the last 1,000 persons or the next 10 |
| price | log-uniform from 100 to 100,000,000 |
| channel and URL | one of 4 for half of the bids; otherwise one of 10,000, of which 90% have a `channel_id` |
| category, state | uniform over 5 and 6 values |
