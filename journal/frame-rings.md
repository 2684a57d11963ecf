# Rings for frequent keys, and what a frame costs

## Problem

`OVER` is the largest cost of the main job and the mixes, and [two attempts](frame-groups.md) had not found out why. The aim was to halve it, which
is about twice the cost of a program that was written for mix 42864.

**The aim is missed. `OVER` takes 0.6 to 0.9 times as long with up to 50,000 keys, and as long as before with 500,000 keys and in the options workload.**
Rows of long runs now cost 3 to 4 ns. A short run of a rare key still costs about 100 ns per frame, and no layout that a checkpoint can afford changed that much.

## Method

`bench-graph --tasks 1 --step-millis 250` with only the `OVER` queries, on an AMD EPYC (Zen 4) VM with a load average of 10 to 130. The builds of a comparison ran at the same time on neighboring cores.
*Old* is 8bc207d1, and every other build is that commit with a later `runtime.over`. A profile divides the time into *frames*, which is `runtime.over` and `state`, and the *rest*.
A core's speed varied by up to 35%, so the **ratio** of frames to the rest is steadier than either. It understates a gain that also shortens the rest. All checksums of a comparison were equal.
Runs cover 17 to 40 s of event time, so **the rarest keys had not filled their frames**. Bytes per checkpoint are raw pages, every 5 s.

## The difference from the specialized program

For the 105 `OVER` queries of mix 42864, the specialized program took 451 ns per event, of which 355 were frames with their filters, alerts and results. The old build took 1,390 beside it, about half of it in frames.
Timers around each function gave this, with rings and vector sums, at 1,510 in all:

| work | per event | ns per event | ns each |
| --- | --- | ---: | --- |
| `ROWS` sums, selections with long runs | 32 rows | 112 | 3.5 per row |
| `ROWS` sums, short runs | 2.5 runs of 2.6 rows | 243 | 96 per run |
| `LAG` | 3.7 rows, 0.5 runs | 27 | |
| appending to `ROWS` histories and rings | 0.33 visits of a key | 204 | about 400 per visit of a rare key |
| `RANGE`: counts, extremes, appends and sweeps | 3.4 rows, 0.18 runs | 241 | about 36 per row of a long run; the rest is short runs |

A short run reads a slot, a directory entry, a mask and a row, in passes that have about 480 instructions by a count from the source. The specialized program reads a dense header and one line of a ring, in one loop.
It preallocates 1.7 GB for that, and takes no checkpoint. A visit of a rare key also creates, resizes or copies its record, which the first write after each checkpoint must do.

A loop in C over 256 MB gave these ns per cache line. Only a long stream is cheap, and Java has no prefetch instruction.

| dependent loads | independent loads | runs of 8 or 32 lines | runs of 4,096 lines | a prefetch instruction 40 loads ahead |
| --- | --- | --- | --- | --- |
| 175 to 195 | 12 to 20 | 9 to 19 | 3 to 4 | 6 |

## Design

| decision | alternative | why |
| --- | --- | --- |
| A key has either chunks or one record with a ring per filter | rings as a cache beside the chunks (10af7bd9) | A frequent key then seals, trims and merges nothing, and leaves no dead chunks. |
| It has rings while it gets a row per 32 bytes of them in 10 s | rings for all keys | A checkpoint has all rings of a changed key. See the table below. |
| Only frames of up to 512 rows | 1,024, like other short frames | Ten rows would upload a whole ring, which the bound of `GroupMemoryTest` on a frame of 1,000 rows excludes. |
| All frame lengths of a filter share its ring, which gets the tile after the functions | a ring per frame, exchanged in place | 1,400 rows per key of the main job instead of 2,300, and a previous frame can still be read. |
| A record describes its layout, and is rewritten at its next use after a plan change | old layouts in the header | A silent key would keep its layout there for good. Rewriting takes about 10 µs per key. |
| Rings and chunks both list row references | two functions per call, and a merge of their results | Every aggregate works on both, and a tile can mix them. |
| The rates are in slots that no checkpoint has | | No result depends on them, and a restore only restarts the period. |

## Each change

The figures are ratios, before and after, from one run of each unless two are given. The rows are separate comparisons.

| change | main job | mix 42864 | mix 2 |
| --- | --- | --- | --- |
| a97b1808: rings, and digits that are split once per tile | 0.92 → 0.74 | | 1.55 → 1.43 |
| 3d5af677: shared prefix sums, vector loops for results, bounds, peers and leaving times; prefetched ring lines | 0.74 and 0.59, not side by side | 1.02 → 0.90 | 1.36 → 1.20 |
| 8dfe1a4d: a bit set of the keys with rings, vector packing, cheaper new records | 0.59 → 0.58 | 0.93 → 0.90 | |

The parts of each commit were not timed alone. Nor were two parts of 8dfe1a4d: the count of hidden rows in a lane word, and unbounded extremes that write only when they change.
With 20 start times the main job had a ratio of 0.99 before the former, of which the search for hidden rows in rings was about a sixth.

| not adopted; none was committed | result |
| --- | --- |
| Rings at a row per 160 bytes, which is all keys of the main job | 0.60 → 0.56, and 1.21 → 1.23 in mix 2, for 2.6 and 1.75 times the bytes per checkpoint |
| A loop without branches for the one or two rows that leave a rare key's chunk | 15 ns per event of the main job, before and after |
| Loading the whole slot record of each key at the start of a tile | 0.58 → 0.64, and 0.90 → 0.88 in mix 42864 |
| A random offset for the first record of each page, against conflicts in the cache | 0.61 → 0.63, and 1.24 → 1.21 in mix 2 |
| Tiles of 2,048 rows; of 256 keys; of 16,384 rows | frames of mix 42864: 787 ns → 854; 884; 831. The rest of the first two grew by 21% and 30%. |
| The JIT compiler's default limits for inlining | 1.23 → 1.26 in mix 2 |

I expected rings to cost 15 ns per run. The first version had them for nearly all keys, and took 37 ns for the leaving row alone. Its ratio was 0.74 in the main job, and 1.23 in mix 42864 while keys were still moving.
I then blamed instructions, and removing them gained nothing either. In a profile by line, the largest items are the loads of slots, masks, rows and rings.

## Result

Seeds 7 to 10 were not used for tuning. Mixes ran at 1M events/s, and the options workload with 190,000 contracts at 250,000. Two figures are two runs, with the cores exchanged.

| workload | keys | ns per event, old | new | ratio, old | new | MB per checkpoint |
| --- | ---: | --- | --- | --- | --- | --- |
| main job | 40,000 | 538; 544 | 383; 381 | 0.80; 0.86 | 0.64; 0.66 | 90 → 94 |
| mix 9 | 1,000 | 1,449; 1,331 | 1,232; 1,213 | 0.70; 0.70 | 0.53; 0.54 | 115 → 91 |
| mix 10 | 10,000 | 1,661; 1,696 | 1,503; 1,589 | 1.08; 1.06 | 0.96; 0.91 | 272 → 236 |
| mix 8 | 50,000 | 3,521; 3,625 | 2,600; 3,062 | 1.66; 1.70 | 1.38; 1.38 | 694 → 587 |
| mix 7 | 500,000 | 5,548; 5,102 | 5,275; 4,082 | 1.18; 1.21 | 1.16; 1.20 | 1,072 → 1,009 |
| options | 190,000 | 6,236; 6,324 | **6,634; 6,816** | 4.28; 4.37 | 4.32; 4.20 | 744 → 745 |
| mix 1, AVX2 | 1,000 | 1,942 | 1,695 | 0.69 | 0.53 | 106 → 70 |
| mix 5, AVX2 | 1,000 | 2,039 | 1,718 | 0.85 | 0.58 | 111 → 90 |

The options workload was 6% and 8% slower, in its frames and its rest alike. Whether that is the machine was not settled.

With the whole engine of 8dfe1a4d, one average of 10 rows over 40,000 symbols took 130 ns per event, and 135 at 2c594c4d. One `LAG` took 127 against 131 to 135. In `scripts/sql-costs` on one core, short `ROWS` frames
still took 1.2 to 1.8 times as long as at 2c594c4d. Those runs last a few seconds, and their profiles show vector loops that are not yet compiled.

## What remains

1. Short runs and visits of rare keys are about 60% of the frames of mix 42864, and nearly all of the options workload. A queue of leaving values in each slot, refilled a chunk at a time, would save two of a run's three cache lines, for larger slots.
2. A `RANGE` frame could keep whole tiles in time order, and per key only sums. That needs no record, cursor or sweep per key. Such sums and their histories are 30% of the options workload.
3. A key with four rows still has 8 bytes of mask per filter, which each checkpoint copies and compresses.
4. `STDDEV` over a frame takes about 400 ns per row, in its accumulator.

## The combiner of a sliced key is its owner

Each group used to combine a key in another shard, to spread that work. Its copy came from the owner in the first step of a plan. A replica that joined at a later checkpoint therefore had none, and
`ReferenceEquivalenceTest` found `LAG` values of NULL. The owner now combines, so the copy comes from the shard's own checkpoint. What that costs the owner of a hot key was not measured.
