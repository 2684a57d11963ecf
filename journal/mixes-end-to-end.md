# Measuring the mixes end to end

## Problem

The operators were tuned with `bench-graph`, on one warm thread and without Kafka. There a mix fell from 8,000-17,000 ns per event to about 4,000.
Nobody had timed a mix on a real cluster until the last hour. [Performance](../docs/performance.md) has the figures. The twelve mixes, the three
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
