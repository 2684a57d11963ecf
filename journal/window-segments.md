# Window state as immutable segments

## Problem

Panes, `HOP` blocks, value sets, sessions and top rows were arrays and objects on the heap. Every checkpoint serialized them with their keys, and paging evicted
a whole operator. Partial aggregates left a shard when memory was short, so two replicas would have sent different ones.

All figures are single runs on a shared Emerald Rapids VM with a load average of 30 to 130. The same build varied by 20%. *Before* is eecf6710.

## Aggregates

| option | outcome |
| --- | --- |
| Groups in a record table | Not built. It needs a directory entry per key and operator, a disk read per cold key and row, and a copy of each changed record per checkpoint. Windows never need a single group. |
| One record per key with all of its panes | Not built. Each slide changes every record, so each checkpoint would upload the whole window. |
| Segments with keys by value | Not built. It needs no key table, but each of the six merges per slide would hash every key, and consumers would lose their caches by dictionary code. |
| **Segments of key IDs, per key range** | **Chosen** (8bad4eeb). |

Rows go to a write buffer on the heap. A flush sorts it by key ID, and appends one segment of packed partial columns per range. A range has about 8,192 keys, and splits when it has more,
or when its value sets are large. A window's end merges one range at a time, in the cache, and can yield between two. `HOP` keeps its blocks of √n panes, whose suffixes and totals are
segments too. The blocks of different ranges start at different slides, so no work is prepared ahead any longer.

**A checkpoint still packs the groups that changed since the last one**, without their keys. That happens at the end of the cut's step and not while state is frozen, so the
`checkpoint` line of `bench-graph` understates it. The table has the totals.

`bench-graph --rate 200000 --tasks 2 --warm-up-seconds 60 --seconds 20`, with the queries of the stress case `operator-shapes`. The checksums were equal, but most of these queries have no results.

| query | ns per event | state, MB | MB per checkpoint |
| --- | --- | --- | --- |
| `SUM`, `HOP` of 60 slides, 40,000 keys | 72 -> 54 | 70 -> 14 | 3.5 -> 1.5 |
| the same with 600 slides | 233 -> 245 | 242 -> 27 | 8.6 -> 4.1 |
| top ten of that `HOP`, 2M keys | 677 -> 469 | 816 -> 115 | 13 -> 15 |
| top ten of a `CUMULATE`, 2M keys | 214 -> 257 | 142 -> 142 | 5.8 -> 4.4 |
| `MEDIAN`, `TUMBLE` of 20 s | 576 -> 236 | 9 -> 9 | 6.8 -> 3.3 |
| `MEDIAN`, `HOP` of 60 slides | 1,857 -> 1,421 | 1,211 -> 521 | 22 -> 4.4 |
| `COUNT(DISTINCT price)`, the same | 1,203 -> 1,145 | 885 -> 470 | 11 -> 4.0 |
| `COUNT(DISTINCT symbol)`, the same without a key, 2M values | 373 -> 478 | 115 -> 138 | 11 -> 2.9 |
| sessions, 2M keys | 813 -> 362 | 140 -> 175 | 7.6 -> 34 |
| top 3 per key, `HOP` of 60 slides | 857 -> 556 | 146 -> 90 | 13 -> 137 |

The last two have a mutable record per key, which a checkpoint uploads whole. That is their price for reading single keys.

## Value sets

| for a `HOP` of 60 slides, ns per event | `MEDIAN` | `COUNT(DISTINCT)` | state of the median, MB |
| --- | --- | --- | --- |
| a tree or hash table per window, on the heap, to which each pane is added and from which it is removed | 1,421 | 1,145 | 521 |
| sorted arrays in segments, merged for each window | 1,418 | 2,349 | 103 |

I had estimated 8 ns per value and window for the arrays, and so a break-even at 500 slides. It is about 20 ns: a value passes three to four merges, and each
value of the smaller side costs two mispredicted branches. So both exist. Arrays serve up to 24 slides, and any range for which the heap has no room. Above that the heap is a
cache. Selecting a rank across the three parts without merging them would save about half.

Strings and 128-bit decimals have no arrays. Without the cache, they are merged as trees and sets of IDs, which is several times slower.

## Partial aggregates

An open pane leaves at the end of a step once it has 4 MiB of groups, 256 KiB of long strings in its input, or 262,144 rows in objects. These counts follow from the rows since the last cut.
The size of a serialized set does not, because its values are in the order of IDs that depend on earlier input. For the same reason a pane emits its groups in the order of arrival.
A first version counted only groups, and 2 KB keys exceeded a small heap.

## Speed

Shares are of the CPU samples of the operators.

| change | commit | gain by itself |
| --- | --- | --- |
| A merge takes the rows of its only pane; groups are created without a branch and initialized when allocated; words are packed into bytes | b4fcd251 | the windows of mix 3 alone: 1,158 -> 985 ns; of mix 42864: 898 -> 840. The three were not timed separately. |
| The totals of a `CUMULATE` stay on the heap | 9d50365c | its top ten: 477 -> 257 ns |
| The index of a temporary pane covers only its range | 9d50365c | top ten of a `HOP`: 810 -> 469 ns |
| Distinct values of a batch of partials are looked up together | 9d50365c | 1,377 -> 1,145 ns |
| No window with value sets is derived from a finer pane | 50f7316c | windows in mix 42864: 20.4% -> 14.8% |
| Rounding a decimal product uses a reciprocal | 50f7316c | not timed; it was 3.8% of mix 1 |
| `FIRST_VALUE` and `LAST_VALUE` store one position per segment | ad198802 | not timed; 7 to 13 bytes per value of unordered input |
| A set of distinct IDs moves to its bitmap once, and not at each growth | 123ae22e | `CUMULATE: COUNT(DISTINCT price)` of `scripts/sql-costs`: about 450 -> 240 ns |

**Wrong guesses.**

- Deriving no window at all from finer panes changed nothing in mix 42864: 15.4% against 14.8%.
- Moving windows to stored key tables gave a tile two tables, and `TileRuns` remembered one. Until 50f7316c, most operators looked the keys up again.
- Profiles blamed `listBits`, `countBits` and `selectEqualBytes` for 4%. With inlining disabled they have about 1%; the rest belongs to the scalar loops beside them.

**Not built.** One record per key for all operators would touch as many cache lines as their separate groups do, because each operator has its own filter. Updating all operators with one vector
instruction fails on their different pane lengths. Both are estimates.

## What became slower

A segment has a fixed cost per group and pane, which shows with few keys. `scripts/sql-costs` has 100 keys, and 100 rows per group and pane. These are its large inputs, in ns per row, with short / long windows.

| construct | before | after |
| --- | --- | --- |
| `HOP: AVG` | 34 / 26 | 39 / 33 |
| `HOP: STDDEV` | 50 / 50 | 63 / 66 |
| `HOP: CORR` | 72 / 77 | 88 / 98 |
| `CUMULATE: AVG` | 30 / 22 | 37 / 31 |
| `TUMBLE: COUNT(DISTINCT)` | 243 / 48 | 159 / 66 |
| `HOP: COUNT(DISTINCT)` | 412 / 397 | 288 / 382 |

The profile of `HOP: STDDEV` has no new item above 4%. Nexmark with `bench-graph --rate 200000 --tasks 1 --warm-up-seconds 30 --seconds 20`, against 2c594c4d, had equal checksums:

| query | ns per event at `--rate 200000` | at `--rate 10000` |
| --- | --- | --- |
| q5 | 126 -> 125 | 176 -> 209 |
| q11 | 127, 134 -> 112, 109 | 139 -> 172 |
| q12 | 39, 41 -> 45, 55 | not run |

The low rate ran 200 s after 100 s of warm-up. q7 exceeded its timeout of 40 s with both builds, and q8 has two streams, which `bench-graph` does not support.

## Delays

A cluster on four shared cores, near 9d50365c, with one run each.

| workload | longest delay of results |
| --- | --- |
| a long `HOP`, after its first pane has expired | 0.9 s, with 0.35 GB of state; it had 1.45 GB and stalled |
| many groups: top ten of a `CUMULATE`, an alert on a `HOP`, two distinct counts | 1.2 to 1.9 s |
| many groups: bars | 5.3 s, at a load average of 128 and before ad198802 |
| the same at 123ae22e, with the whole cluster on three cores | 8.7 s after the start, and then 3 to 4.6 s at each window's end, which emits about 4.5M rows |
| 5M keys | 1.4 s, but about 50 s after a kill, with a checkpoint of 30 s age |
| a sliding percentile, for 150 s, before its window was full | 5.1 s, with a median of 1.2 s |

## Next steps

No whole mix was shown to be faster by this work. Windows now have about 15% of the operators' samples in a mix, tiles 8% and expressions 13%, none of whose items exceeds 3%.

1. Let `HOP` and `CUMULATE` keep their totals on the heap while they have few keys, as value sets do. That should remove the cost per pane above.
2. Select ranks across the three parts of a `HOP` without merging them, and give strings and 128-bit decimals sorted arrays.
3. Append the candidates of top rows to a log, so that a checkpoint uploads only new ones.
4. Fuse split and shared panes, and speed up the lookup of compound keys.
5. Index watchlists by key, and evaluate conditions on columns that the key determines once per run.

`StoredGroups` holds the accumulators of a key in a record, independently of windows. Sessions use it, and it is the base for aggregates without windows.
