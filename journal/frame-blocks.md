# Frames with many keys: blocks of runs, and why that is all

## Problem

`OVER` is half of the options workload, and a third to two thirds of a mix with 500,000 keys. The aim was a structural change that halves it. **That is missed. It became about a tenth faster.**

## Where the time goes

`bench-graph --tasks 1 --step-millis 250` with the 132 `OVER` queries of the options workload, 47,000 contracts and 312,000 events/s, which is the load of one shard in 32. One core of an AMD EPYC VM with a load average of 30 to 70.
At 8f7c9085 that took 4,000 ns per event without checkpoints. The counts of rows are estimates from the queries' filters, and the times are shares of a profile.

| work | rows per event | share | cache lines per run, from the source |
| --- | ---: | ---: | --- |
| sums of `ROWS` frames | 16 | 17% | a slot, a directory entry, a mask and a row |
| sums of `RANGE` frames | 7 | 13% | the same |
| `MIN` and `MAX` | 6 | 17% | a directory word, a header and both ends, in two passes |
| `LAG` and its rings | 7 | 6% | a slot and a ring |
| appending to six histories | 0.41 visits of a key | 19% | about eight per history |
| filters, alerts and results | | 28% | |

That is about 20 ns per line throughout, which is what [independent loads](frame-rings.md) cost here. The lines of one tile's 10,000 keys are many times the L2 cache, so every pass over a frame loads them again.

## Each change

Pairs ran at the same time on neighboring cores, for 20 s of event time, with equal checksums. Equal builds differ by up to 7%.

| change | ns per event, without checkpoints | MB per checkpoint |
| --- | --- | --- |
| 7c96b8eb: each loop that prefetches takes 256 runs, and the work on them follows at once. The loops dated from tiles of 2,048 keys, and evicted their own lines. | 4,499 → 4,183 | 123 |
| ece2aeee: a lone `MIN` or `MAX` appends in the pass that computes it, a short run uses only the stored deque, and a long one is pushed at once | its share of the profile: 17.0% → 15.7% | 125 |
| d9fee33b: `RANGE` frames of 4 to 64 s share a history | 3,664 → 3,914; the appends' share fell from 18.6% to 17.5%, so I take the time for noise | 125 → 106 |
| 39704243: a log's cache of page addresses has eight times the slots | not measured. Its misses were 4% of a worker with 32 GB of state in the cluster. | |

| not adopted; each was a change of one or two constants, and was not committed | result |
| --- | --- |
| Tiles of 2,048 rows, whose lines fit the cache | 4,542 → 4,645. The visits of 600 operators per tile take what the cache gives. |
| Tiles of 5,000 rows | 4,087 → 3,893, but only the first ran under a profiler. Windows need long tiles. |
| One history per column for all `ROWS` frames up to 1,024 rows, and one for all `RANGE` frames up to 64 s | 3,803 → 3,711 and 4,103 → 3,949, with 83 MB per checkpoint. Frequent keys would lose their rings, and a frame of one second would store its sums. |

| rejected by calculation | why |
| --- | --- |
| Skipping the alerts that cannot fire, by the bounds of a key's values | The thresholds of the mixes lie within those bounds for about half of all rows. The sums need every row anyway. |
| One loop per key over all its frames, in vector lanes | It replaces the slots, which are 11% of the time. Each frame's leaving row is still on a line of its own. |
| Slots by frame instead of by key | It saves a third of their lines where a step visits most keys, and doubles them where it visits few. |
| Deferring rare keys, as windows do | A frame's result is due in its own step. |

## What stands in the way

In the whole of mixes 3 and 7, with the keys and the rate per shard of 500,000 keys on eight shards, the graph took 3,570 and 8,250 ns per event without checkpoints. Eight cores allow 4,000 for everything.
Sums, appends and deques together were 33% of mix 3 and under 30% of mix 7, so **free frames would not reach the target either**. No method has more than 5.4%, which is the copy of a record at its first write after a checkpoint or when it grows.
A key with four rows still takes about 800 bytes in a history with 23 filters: 260 in its record and 545 in its slots.

## The bounds of `GroupMemoryTest`

They are now within 6% of today's sizes, except for the first checkpoint of the long frame. [Those of 0.3.0](frame-groups.md#bounds-that-the-earlier-tests-had) remain out of reach, because a field has whole bytes and a checkpoint repeats a key's list of chunks.

| case | bound of 0.3.0 | bytes now | bound now |
| --- | ---: | ---: | ---: |
| a `RANGE` frame of 50,000 rows | 125,000 | 269,856 | 275,000 |
| a checkpoint after 140 rows, `ROWS 100000` | 1,300 | 3,513 | 3,600 |
| a checkpoint after 10 rows, `ROWS 1000` | 300 | 544 | 560 |
| the first checkpoint, `ROWS 1000` | 2,300 | 2,596 | 2,750 |

## End to end

The method is in [the page of figures](../docs/performance.md#many-keys-joins-and-options). Options had 12.5M events at `--symbols 94000 --zipf 0.6 --rate 625000`, and mix 3 had 12M at `--rate 500000`.

| workload | commit | load average | seconds | events/s, second half | events per CPU-second: second half; whole run |
| --- | --- | ---: | ---: | ---: | --- |
| options | 2c594c4d | 27 | 63 | 264,507 | 117,917; 87,966 |
| | 2c594c4d | 42 | 63 | 259,452 | 119,270; 89,973 |
| | aee04dd7 | 50 | 54 | 414,747 | 188,052; 104,743 |
| | 79a8f208 | 132 | 59 | 380,391 | 174,530; 96,607 |
| mix 3 | 2c594c4d | 36 | 61 | 271,902 | 125,788; 90,165 |
| | aee04dd7 | 29 | 58 | 342,601 | 155,815; 93,494 |

The coordinator took 0.3 cores in every run, which is a seventh of these CPU times. With 6 GiB instead of 11, 2c594c4d slowed to about 30,000 events/s after 8M events of options, and I stopped it. The new version was not run with that memory.
