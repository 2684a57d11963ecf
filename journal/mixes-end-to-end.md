# Measuring the mixes end to end

## Problem

The operators were tuned with `bench-graph`, on one warm thread and without Kafka. There a mix fell from 8,000-17,000 ns per event to about 4,000.
Nobody had timed a mix on a real cluster before. `docs/performance.md` at be19e6bc has the figures, and [a second series](#the-second-series) replaced them. The twelve mixes, the three
rounds of the main job and the scaling runs are from a63d8e68. The paced runs, the longer logs, Flink and the format costs are from
ff3458e2, which adds only correctness fixes. The profiles and the run of seed 3 are from a build shortly before a63d8e68.

## What the real cluster showed

- **A cold start hides most of the gain.** On 10 million events, the mixes gained only 1.2 to 2.2 times over 8f81eaf. In the first 10 s of one worker,
  the JIT threads used 29 CPU-seconds and the eight tasks 46. Seed 7925 costs 12,900 ns per event in such a run, and 5,000 in the second half of 80 million
  events. 8f81eaf was not run on the longer log, so the gain in steady state is unknown.
- **The main job became 13 to 19% less efficient**, in each of three rounds. Compressing results has 16% of the worker's samples. It had about 9% in 8f81eaf,
  whose own compressor [was removed](record-path-speed.md#the-compressor-is-removed) for an estimated loss of 4%. That estimate looks too low. The rest
  was not traced, and no commit was timed by itself.
- **Expressions and exchanges now cost more than frames and windows** in mix 5: 27% and 18%, against 14% and 10%. `Vector.append` and `appendMarks`
  have 7.3%, `RowMask.listRows` 2.7% and `ConditionalKernels.consistOfWords` 1.8%. Those are the next things to remove.
- **With 500,000 keys, memory is the limit.** Seed 3 read about 550,000 events/s for 25 s, and then about 170,000. Its profile then had `ColdKeys`, `PageFile`
  and string dictionaries at the top, 15% in checkpoint code and 12% in garbage collection.

## Choices of method

| option | outcome |
| --- | --- |
| One cluster at a time | Twelve pairs would have taken about 27 minutes of the 35 available. |
| Three clusters from one queue, old and new alternating | Chosen. The first three runs were slow: seed 7923 had 37,781 and 21,693 events per CPU-second, against 60,017 and 33,655, and 52,329 and 33,497 later. The vCPUs waited 81 s for the host in that call, and under 10 s in the others. A second run of 8f81eaf on seed 7924 was cut off by the call's time limit. |
| The second half of 10 million events as the steady state | Useless. Readers run millions of events ahead, so seed 7931 showed 1,716 events per CPU-second, and 8f81eaf once 500. `bench` should count events by the committed watermark. |
| Paced mixes at 2M events/s | Not run. The preloaded rates already exclude it, so the runs looked for a rate that holds. |
| Flink on a feed that ends | It closes all windows inside the measurement. The feed now outlasts the timeout, and `compare-flink` reports the second half. |

I expected Flink to improve after its start-up. Its second half was 15% worse than the whole run, because the first half counts events that only
filled buffers: it wrote 0.7 rows per event, and the second half 2.6.

## More compiler threads

The guess was that eight threads contend on the profile counters of C1's code while C2's queue is long. Seed 7926 ran once per variant, side by side, on 10 million events.

| worker options | events per CPU-second | events/s |
| --- | --- | --- |
| default | 90,318 | 652,283 |
| `-XX:CICompilerCount=12` | 97,580 | 670,993 |
| that with `-XX:Tier3DelayOn=1 -XX:Tier3DelayOff=0` | 96,994 | 685,292 |

The default had 94,144 in another run, so the gain is at most 8% and may be noise. No option was adopted.

## The second series

[Performance](../docs/performance.md) has these figures. The three rounds of the main job are from 5e95bc96, the twelve mixes and the SQL constructs from cbb5cbc4, and
the longer logs, paced runs, scaling and JSON from 5caf3892. `OVER on TUMBLE` ran on another, busy machine, because the constructs reached their timeout before it.

- **The main job regained 8 to 11%** over d0b22b05, and is still 3 to 7% below 8f81eaf. The rounds differ by 11 to 23%, but the ratios within a round by
  only 2 to 5%, or 11% for the baseline, which ran longer than the others. Running side by side, with every worker moving to the next four cores each second, is what made that visible.
- **The mixes' geometric mean rose from 69,000 to 89,000**, and their ratio to 8f81eaf from 1.6 to 1.9, but on other seeds and with 24 instead of 20 GiB. The one common
  seed, 7931, went from 31,000 to 85,000 on 10 million events. With 32 GiB both times it went only from 67,000 to 76,000, on 24 and 30 million, so most of that gain is probably the heap.
- **The typical mix fell from 198,000 to 139,000 because it is another mix.** Seed 7925 has 1,000 keys and doubles, and 42862 has 10,000 and 128-bit decimals. 7925 was not run again.
- **A cold start does not hide the gain**, as I had concluded above. 8f81eaf improves on the longer log too: seed 42862 has a ratio of 2.1 on 10 million events, 2.3 on 80 million,
  and 2.0 in their second half.
- **Scaling fell from 77% to 68%**, in single runs. The 16 threads used only 12.7 cores, while the broker and the coordinator used 4.1 of their 6, and a mix ran on the other 10.
  The vCPUs waited 31 s for the host in that run, and 1 s in the run on two cores. So this may be the method, and was not traced.
- Three cores now hold the main job within 2 s after about 30 s, instead of 86 s, and on an older processor.
- I first reported that no new seed has 500,000 keys, because I counted the rows of `listings.csv`, which has at most 50,000. Every fourth seed has.

## Figures that were not measured again

| paced mix, ff3458e2, Zen 5, three brokers | events/s | cores used of 8 | p50, worst query's p99, maximum in 60 s |
| --- | --- | --- | --- |
| 7931 | 100,000 | 2.94 | 400, 1,360, 1,367 ms |
| 7925 | 700,000 | 4.76 | 452, 888, 933 ms |

| other feeds, on builds up to 5b566468 | thousand events per CPU-second |
| --- | --- |
| main job: `keyed`, `uneven` | 525, 568 |
| main job at 1M events/s: queries created every 150 ms; together, unverified | 560; 631 |
| mix 5, 8 million events on four cores: default, `--layout keyed`, `--hot-interval 1s` | 100, 92, 111 |

With JSON on eight cores, the second half of an unverified run had 3.33 million events/s, and 2.90 with `--layout uneven`.

These are nanoseconds per event, shortly before a63d8e68: async-profiler's shares in the second half of a long run, times its CPU time per event. The main job had
160 million events on four cores. Mix 5, a tuning seed with 1,000 keys and doubles, had 80 million on eight.

| stage | main job | mix 5 |
| --- | --- | --- |
| filters, joins and expressions | 120 | 1,370 |
| exchanges | 130 | 920 |
| `OVER` | 170 | 715 |
| windows | 125 | 530 |
| Avro decoding and encoding | 220 | 400 |
| lz4 | 230 | 390 |
| record batches and the Kafka client | 120 | 205 |
| readers, steps and checkpoints | 115 | 325 |
| JIT, garbage collection and the coordinator | 150 | 445 |
| **total** | **1,380** | **5,300** |
