# Packed rows, tiles, and one row order per key set

## Problem

In mix 42864 the exchanges had 21% of the graph's samples, about 620 ns per event. The plan had five exchanges of all source rows and five of filtered ones,
and each encoded, decoded and sorted its rows column by column. Vector kernels for windows need runs of equal keys, and half of the panes had few:
74 of the 150 windows without a watchlist group by a joined column.

## Method

`bench-graph --tasks 4`, 3 to 5 s of warm-up and 3 or 4 s measured, without checkpoints, in CPU ns per event. Unless a table says otherwise, the 32-vCPU Emerald Rapids VM was shared and fully loaded.
The same build then varied by 10% between minutes. So the variants in one row ran at the same time, and exchanged their cores every 0.4 s. **Compare only within a row.** Each cell is one run, and
differences under 3% are noise. The checksums of all runs that ended were equal within each row. The kernels of windows and frames changed between the rows.

## The exchange

A batch is packed once for all routings, into bit fields that fill 2 to 4 words. Strings keep the sender's codes, and a task learns each once for all channels. A receiver
converts the blocks of all senders to one layout, sorts by time with one bucket pass, groups by key, and unpacks a column per tile.

| design | commit | outcome |
| --- | --- | --- |
| Rows with adjacent words. Tasks of one worker get row indexes into the sender's immutable batch. | d3f717a5 | With the old plan: 2,634 against 2,894 on the mix (not at the same time). But **195 against 156 on `basic.sql`**, whose one exchange took 107 ns instead of 66. |
| One array per word. A task of the same worker gets a copy of its words, by reference. | b0e1f1df | 138 against 131 on `basic.sql`. Kept. |

A harness with only the exchanges of the mix (three channels, four orders, ten columns, and a consumer that evicts the cache) gave:

| tasks, rows per step | adjacent words, indexes | array per word, copies |
| --- | --- | --- |
| 4, 200,000 | 260 | 236 |
| 4, 500,000 | 292 | 271 |
| 8, 500,000 | 334 | 259 |
| 1, 500,000 | 368 | 359 |
| 4, 200,000, all encoded | 352 | 361 |

**Wrong guesses.**

- I expected one miss per row to beat a pass per column. But the sort's own arrays evict the rows from the L2 cache, so that one miss goes to the L3 cache or to memory, at 10 to 15 ns. One word of all rows fits the
  L2 cache, and is loaded in order.
- I expected most of the gain from not encoding. With adjacent words, sharing cost 300 against 314 for encoding. A receiver of indexes loads a whole cache line for each of its rows, and the
  sender can gather them while the batch is still in its cache.
- At b0e1f1df, the whole mix cost 2,264 with all tasks on one worker, and 2,206 with every row encoded. **Passing rows by reference gains nothing measurable** in one thread: 138 against 141 on `basic.sql`.
- I expected 150 ns for the four orders. Nearly every pass is bound by cache misses on arrays of a whole step, about 80 bytes per row and channel.

**What became slower.** `basic.sql`, with one exchange and three queries, costs 2 to 8% more with 1 or 4 tasks. With every task on its own worker it
costs 251 against 202 with 64 tasks, and 437 against 371 with 200. About a third of that is strings: the receiver's map from the sender's codes is sparse, where codes per channel were dense. One thread runs all of those tasks, so their caches are cold. Dense codes per receiver would remove that part, but the packed words could then not be shared among receivers.

## Fewer exchanges

The planner priced a new routing as one exchange of the query's filtered rows, plus 54 ns. But later queries join it, and it repeats the join and the predicates. It also chose `time` for the first frames
by market, although `key` splits the same keys. With both corrected, the mix has three channels and four orders.
Undoing only these two rules at b0e1f1df brings back one exchange of nearly all rows and one of filtered ones: 2,552 against 2,422.

## Runs for windows

Three rules give panes their runs: an exchange merges by its routing key, it **clusters** its keys by the columns that they determine, and a `TileSort` sorts each tile by any other key.

| comparison | ns per event |
| --- | --- |
| mix: a `TileSort` for every key with 4 panes; none | 2,469; 2,406 |
| mix: clusters over the step, with no derived panes and one `TileSort`; clusters within 2,048 keys; none of these | 2,307; 2,305; 2,364 |
| mix at b0e1f1df: clusters and one `TileSort`; neither | 2,422; 2,427 |
| mix at b0e1f1df: no window derived from a compound key; derived from any | 2,264; 2,245 |
| `standard.sql`: no derived panes; panes derived from those by symbol | 631; 592 |
| `standard.sql`: a `TileSort` from 6 panes; none | 525; 518 |
| the mix's 195 windows alone, all two-phase: sorts and no derived panes; sorts; neither | 1,381; 1,605; 1,733 |
| the same windows: two-phase; `key` with a merge and clusters | 1,560; 904 |
| the same windows: two-phase; `key` without a merge; 2c594c4d | 1,493; 1,176; 1,625 |

- **On the whole mix, these rules gain 0 to 2.5%, which is within the noise.** I had expected 7%. The panes' samples fell from 17.2 to 16.2%. The frequent keys already had runs, and the runs of the rare ones are short.
  They pay where the windows have no frame beside them to order the rows: 904 against 1,625.
- **A sort per tile lost where the exchange can cluster.** Each sorted copy is a scope of its own, so it computes the arguments, their limbs and the join again. Clustering the keys of the exchange costs one sort of the
  distinct keys, and shares everything. I had feared that the frames would lose their address order. Their share rose by about a point.
- A `TileSort` remains for keys that no exchange determines, from 10 panes.
- Deriving a window from finer panes wins if those have one key column, and loses with a compound key, which has nearly as many groups as a second has rows.
- The planner kept the windows alone in two phases, at 1.7 times the cost. Its model gave the owner of the hottest key that key's share of the *groups* too, priced a filter at 3 ns, and knew no runs. With those three corrected it switches to `key`.

## Tile size

| mix | 16,384 rows | 4,096 rows | 2,048 rows and 1,024 keys |
| --- | --- | --- | --- |
| ns per event | 2,187 | 2,187 | 2,431 |

Tiles have up to 8,192 rows. The specialized program's 2,048 lose here, because a tile visits about 500 operators through several objects each.

## What is left

72ad50c7 against 2c594c4d, with 4 tasks unless stated. **This includes the new kernels, frames and state store.** Each pair ran at one time, once, for 4 to 6 s of event time (16 s for `standard.sql`), so no state is steady.

| workload | 2c594c4d | 72ad50c7 | ratio | stage 0, before and after |
| --- | --- | --- | --- | --- |
| mix 42864 | 3,013 | 2,112 | 1.43 | 331, 72 |
| mix 1 | 2,937 | 2,290 | 1.28 | 227, 64 |
| mix 2 | 2,337 | 2,106 | 1.11 | 193, 70 |
| mix 3 | exhausted a heap of 5.2 GB | 3,447 | | 138 after |
| mix 4 | 3,988 | 3,085 | 1.29 | 276, 102 |
| mix 5 | 2,874 | 2,259 | 1.27 | 286, 115 |
| mix 6 | 3,316 | 2,724 | 1.22 | 210, 93 |
| `standard.sql` | 594 | 532 | 1.12 | 48, 26 |
| `standard.sql`, 1 task | 599 | 524 | 1.14 | 47, 22 |

The target for the mixes is 2.5, and is missed.

The exchanges of mix 42864 now have 16% of the samples, about 340 ns: 74 to send, 72 to convert, 91 to sort, 57 to gather and unpack, and about 45 that I did not attribute. `OVER` with its alerts has 42%, windows about 22% and result encoding 12%.
The specialized program needs 95 ns for the same four orders on another machine. It has one sender and one dictionary, and sorts by time once. A task that is a [whole worker](work-items.md) has that too: one task costs 1,945 where four cost 2,112.

Untried: keeping times as 32-bit offsets and finding the runs of sequences per chunk, which would halve the sort's arrays; and evaluating joins once in the sender, as further bit fields.

## Rules in release 0.4.0

With overlapping windows, the event time that a step spans adapts to its output, so a jump of the watermark takes several steps.

A sender packs each batch once for all exchanges, into rows of a few words with a bit field per column. A shard of the same task gets
the words of its rows by reference, and their strings are codes of one dictionary per column and task. Any other shard gets a **frame** of bit-packed columns, which has its own strings and depends only on its rows.
A column whose strings rarely repeat stops sharing its dictionary, and a routing key with many strings gets one per shard. The receiver sorts a step by time once per routing, and groups it once per key set.
It emits **tiles** of up to 16,384 rows, frequent keys first, and unpacks a column of a tile when the first operator reads it.

Within a stage, filters and joins copy no rows. Each distinct condition is evaluated once per tile, as a bit mask, and frames and
windows read the shared tile through their masks. The [planner](shared-plan.md#row-order-for-windows) arranges for the keys of windows to come in runs. A comparison with a costly value is decided from an estimate where that is certain.
Windows reduce long runs of equal keys under those masks with the Vector API, and list only the other rows. A column is split into
narrow integer parts once per batch, so the same loop sums 128-bit decimals and doubles exactly. A long `HOP` window does constant work per key in each slide.
A window adds rows to a write buffer, and flushes that into immutable **segments** per range of key IDs. Its end merges the segments of one range at a time, so no stored group is
looked up or changed. Windows with many keys **defer** the rows of rare keys: each is stored once for all of them, and aggregated at the flush, 4,096 keys at a time.
Partial aggregates leave a shard only at the end of a step, by a rule on its rows, so every replay sends the same ones.
