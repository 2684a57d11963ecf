# The whole worker in steady state

## Problem

[The last changes](tile-passes.md) made `bench-graph` a tenth faster, and the worker no faster. The mix stayed at 1.33 times the efficiency of 2c594c4d, the main job at 1.12,
and sixteen threads had reached 58% of eight times the rate of two. This time the profiles are of the worker and the coordinator.

## Where the time goes

`scripts/measure-throughput` with async-profiler on 32 idle vCPUs of an AMD EPYC (Zen 3, AVX2), shortly before 67616657 and with whole tiles. Each column is one verified run on a
preloaded log, and covers its second half. The phases are in percent of the worker's CPU time. A blank is below 1.5 to 2%, and is part of the rest.

| | main job, 2 threads | 16 threads | mix 42864, 2 threads | 16 threads |
| --- | --- | --- | --- | --- |
| million events per second | 2.30 | 8.13 | 0.83 | 5.69 |
| ns per event, with the coordinator | 889 | 960 | 2,684 | 2,602 |
| [the limit](earlier-measurements.md#roofline), in ns | 466 | 466 | 1,285 | 1,285 |
| decoding and encoding | 15.7 | 17.7 | 8.0 | 8.6 |
| record batches, lz4 and the Kafka client | 21.8 | 21.3 | 7.8 | 5.2 |
| exchanges and sorts | 7.9 | 13.2 | 12.0 | 20.4 |
| expressions | 6.2 | 7.3 | 12.5 | 14.4 |
| windows | 11.5 | 16.0 | 12.9 | 13.3 |
| `OVER` | 14.5 | 10.3 | 25.5 | 19.9 |
| checkpoints | 2.0 | 1.4 | 1.9 | |
| JIT compiler | 6.2 | 1.6 | 6.2 | 1.4 |
| the rest | 14.2 | 11.2 | 13.2 | 16.8 |
| cores in use over the whole run: worker, coordinator, broker | 1.85, 0.25, 0.81 | 8.85, 0.34, 2.75 | 1.94, 0.33, 0.40 | 13.83, 0.49, 2.02 |
| a step, from its announcement to its commit, in ms: median, p99 | | 2,318, 4,516 | | 2,710, 4,236 |
| its time in percent: computing, waiting for other shards and steps, waiting for the commit | | 7, 25, **68** | | 21, 50, 29 |

There is one task, so there is no tail across machines. No key was split. Both jobs are at about twice the estimated limit, and no method has more than 6%.

## Tiles were short in every real worker

`BatchLimit` shortens the batches of a wide plan, so that its buffers fit a small heap. It gave each fragment an equal part of a quarter of a thread's share, and the widest fragment needs the most.
`bench-graph` has no memory limit, so **every gain from longer tiles had been measured where the limit did not apply.** These are the rows per tile of the widest fragment, computed from the plans' column counts:

| thread's share of the heap | main job | mix 42864 | mix 2 |
| --- | --- | --- | --- |
| 190 MB, as in the earlier run on 16 threads | 4,100 | 1,600 | 800 |
| 400 MB, the former default of 8 threads on 32 GiB | 8,700 | 3,400 | 1,700 |
| 690 MB | 14,900 | 5,800 | 3,000 |

The estimate is 13 KB per row for the mix, and doubling the tiles added 5.2 KB per row to its live heap. All fragments now share one limit, with half of the share beyond 64 MiB. A smaller share gives an eighth.

## Each change

Three `bench-graph` processes with two shards ran at once on a loaded Zen 4 VM, and exchanged their cores every 0.7 s. Without that, one option seemed to gain 12% and then 3%, and gains nothing.
The figures are relative to the default in the same round, with equal checksums. Treat 2% as noise.

| variant | mix 42864 | main job | kept |
| --- | --- | --- | --- |
| tiles of 2,048 rows | +20% | | |
| 4,096 rows | +7% | +7% | |
| 8,192 rows | +3% | | |
| 16,384 rows | 1,870 to 2,070 ns | 555 to 630 ns | yes |
| 32,768 rows | -1% | | no |
| consumers ordered by kind and key (88c742aa, removed by a73b77d3) | +1% | | no |
| also by the columns of their arguments and filters | -1% | | no |
| `-XX:MaxVectorSize=32` | +3% | 0% | no |
| `-XX:+UseCompactObjectHeaders` | +2% | -2% | no |
| `-XX:UseAVX=2` in place of AVX-512 | +8% | +11% | |

| other change | gain by itself |
| --- | --- |
| The sort by time first divides a large step into groups of 2,048 buckets | 16.4 -> 13.2 and 17.9 -> 14.5 ns per row for 250,000 rows in microseconds and nanoseconds, from a cold cache. That is 0.3% of a worker. |
| A heap of 1 GiB per thread, and 27% of the machine instead of 20% | Mix 42864 with replicas on 8 vCPUs and 32 GiB had no full collection any more. |
| The coordinator does not plan the strategy that a routing already has | Not timed. The revision had 12% of the coordinator, and now builds about half as many plans. |
| Long strings are staged only while they come in runs | None for JSON results, within a noise of 10%. Not kept. |

**The heap.** A dump of a worker with two threads and 94,000 contracts had 1,016 MB alive: 172 in the arrays of groups, 138 in deferred rows, 182 in output and its pool, about 100 in exchanges, and 70 in readers.
No owner dominates, so the former 0.8 GiB per thread was too small. The parallel collector stays, and no other was tried: `HeapMonitor` depends on its full collections, and it takes 2 to 4% of a worker whose heap suffices.

## Against 2c594c4d

78604413 and 2c594c4d alternated on 32 vCPUs of an AMD EPYC (Zen 3). Each round ran the main job (80M events, 2 cores), mix 42864 (40M, 4 cores) and three of twelve consecutive seeds (36M, 4 cores) at once.
The seeds were drawn after the last change, and the three with 500,000 keys were left out. The figures are thousands of events per CPU-second. A sample of one query equalled the reference in each run.

| | second half: 2c594c4d | 78604413 | ratio | ratio of the whole runs |
| --- | --- | --- | --- | --- |
| main job | 804, 810, 655 | 781, 731*, 748 | 0.97, **0.90**, 1.14 | 0.87, 0.81, 1.02 |
| mix 42864 | 236, 247, 216 | 294, 277*, 279 | 1.24, **1.12**, 1.29 | 1.06, 0.98, 1.18 |
| 158484, 158485, 158486 | 170, 187, 202 | 216*, 246, 300 | 1.27, 1.32, 1.48 | 1.10, 1.14, 1.22 |
| 158488, 158489, 158490 | 179, 288, 233 | 171, 317, 315 | **0.95**, 1.10, 1.35 | 0.89, 0.94, 1.12 |
| 158492, 158493, 158494 | 186, 213, 190 | 213, 331, 208 | 1.14, 1.55, 1.10 | 1.11, 1.32, 1.05 |
| geometric mean of the nine | | | **1.24** | 1.09 |

A star marks a run with a second generation (N293). **Every target is missed, and the ratios are below the earlier 1.12 and 1.33.** The runs do not show that whole tiles gain anything end to end.
They differ from the earlier ones in three ways, whose effects were not separated:

- They have half the threads, and the mixes have half the events. Every whole-run ratio is lower than that of the second half, so this version costs more to start, and some of that reaches the second half.
- The VM was fuller. Nearly the same code had reached 1,125 and 373 in the first table.
- The rounds of 78604413 also ran the main job at a fixed rate, which those of 2c594c4d did not. That was my mistake, and it works against the new version.

That paced job fell behind on two cores in all three rounds, with a p99 of 24 to 31 s. Mix 42864 on six cores had a p99 of 22 s when it was stopped. Two and sixteen threads were repeated at 78604413 while the host
withheld 209 CPU-seconds, and both runs exceeded their timeout in the verification.

Single Nexmark queries ran in both versions at the same time on a loaded Zen 4 VM, with one core and 4 to 28 million records. These are the ratios of their second halves, from one verified run each:

| q0† | q3 | q5† | q8 | q11† | q12 | q13 | q14 | q20 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1.06 | 0.99 | **0.68** | 1.08 | **0.91** | **0.86** | **0.95** | **0.87** | **0.60** |

† Shortly before 67616657. In a profile of q5, the JIT compiler had 38% of the second half, so these runs measure mostly the start. q20 was not profiled. The verification of q2, q7 and q21 timed out, and the other three did not run.

In `scripts/format-costs`, Avro decodes in 84 ns against 109, and Protobuf is unchanged. JSON encoding seemed 10 to 30% slower, and was equal within the noise with the worker's JVM options.

## What stands in the way

- **The main job on 16 threads waits for its one writer.** It commits 440 MB/s to one broker, one transaction at a time, over eight connections from one thread. The worker used 9 of its 16 cores.
  Several writers per task were not tried.
- **The profile is flat.** The operators' order and the vector width change nothing, and tiles beyond 16,384 rows gain nothing. Columns of 8 to 32 bits from the exchange to the kernels were not built.
- **A cold start costs the mix about 60 CPU-seconds**, of which the JIT compiler has 35, and the main job about 27. That equals 20 to 25 million events. [No option](start-up-cost.md) has reduced it.
- **The coordinator uses 0.2 cores**, which is 9% of the main job on two threads. A quarter answers the benchmark's own `SHOW QUERIES`, a third is periodic work of the leader, and a sixth its JIT compiler.
