# Measurements of release 0.1.0

This was the performance page of release 0.1.0 (8f81eaf), with its Flink results. Its headline misled twice: the ratio to Flink
compared runs on different machines, and it had only `standard.sql`, whose queries share most of their work. The cases `preloaded`
and `json` then had 50 million events. [Performance](../docs/performance.md) has the current figures.

The main job keeps the 300 queries of `workloads/standard.sql` current over 2,000,000 trades per second, with
exactly-once output in Kafka. **Four worker cores held that rate for ten minutes, and the worst query's p99 commit latency
was 594 ms.** On a preloaded log of 304 million events, they processed **1,111,000 events per CPU-second**. Scaling to 16 cores
and the other schemas miss their targets, and a single broker that syncs each write does not sustain the rate.

## Conditions

`scripts/measure-targets CASE...` holds the command of every case that is named below.
[Benchmark and demo](../docs/benchmark.md) defines the figures. Efficiency is events per CPU-second of the workers and the coordinator.

- The commit is 08e7118, unless another is given. Each row is **one run**, and one case ran at a time. The runs were spread over
  four VMs of one type. Those that are compared with each other shared one, except `json` and `preloaded`, and Flink on `standard.sql`.
- All processes shared a VM with 32 AMD EPYC (Zen 3) vCPUs and 128 GiB, on a host with other tenants. Workers and brokers were
  pinned to separate cores, and the generator was not pinned. Most of the VM's memory had been [written once](measuring.md).
- Paced runs had three brokers with three replicas, and preloaded runs one broker. Source and results used Avro and lz4.
- Brokers did not sync, and kept their logs **in memory (tmpfs)**. The exceptions are `syncing`, and one broker's log in `main`.
- Every run compared all late records, and a random sample of the keys of 3 to 16 queries, with the reference. All were equal.

## Targets

| case | target | measured | source | result |
| --- | --- | --- | --- | --- |
| main job | 10 minutes on 4 worker cores, p99 within 2 s | 594 ms, using 2.13 cores | `main` | met |
| | preloaded efficiency 1,000,000 | 1,111,000 for 304 million events; 715,000 for 50 million | `scaling-4`, `preloaded` | met in the long run only |
| latency on 12 cores | worst query's p99 500 ms | 358 ms | `latency-2000000` | met |
| one syncing broker | none | 1.88M events/s with a growing lag; 12,167 ms | `syncing` | **does not hold the rate** |
| Flink, `standard.sql` | 500 times its efficiency | 643 times; 414 with the short run | [Flink](#flink) | met in the long run only |
| Flink, `basic.sql` | 50 times | 58 times; 43 on another type of VM | likewise | **missed** on that type |
| JSON | twice the cost of Avro | 1.55 times; 1.68 in the second half | `json`, `preloaded` | met |
| other schemas | twice their roofline | sensors 3.2 times; payments 3.8 times | `profile-sensors`, `profile-payments` | **missed** |
| 1 s at 10M events/s | under 2 s after 5 s | never above 900 ms | `faults` | met |
| worker killed | output in 5 s; under 2 s after 10 s | gap of 3.2 s; under 2 s after 5 s | `faults` | met |
| coordinator killed | no output pause; SQL in 10 s | longest gap of one query 181 ms; SQL after 4.1 s | `coordinator`, 5ca0db7 | met |
| source paused for 10 s | 256 MB; no additional late record; drained in 10 s | at most 11 MiB more resident and 8 MiB more live heap per worker; 101 late records per million, where the feed delays 100 on average; 3 s | `pause-10s` | met |
| source paused for 60 s | no further memory | at most 22 MiB more resident and 4 MiB more live heap per worker; 100 late records per million; drained in 30 s | `pause-60s` | met |
| hot key at 8% and 50% | 1.5 times the mean, 16 to 200 workers | 1.08 to 1.44 | [hot keys](earlier-measurements.md#balance), [scale](#200-and-1000-nodes) | met |
| checkpoint across 200 x 200 | 2 s | at most 1,913 ms on 200 machines; 1,231 and 2,270 ms in two earlier runs | [scale](#200-and-1000-nodes) | met narrowly; **missed** in one run of three |
| | p99 within 10% of no checkpoints | 11% below; 4% above in the preceding run | [scale](scale.md#all-runs-with-and-without-checkpoints) | met, within the noise |
| planner | `auto` within 10% of the best | at least 96% of the best rate | [planner](earlier-measurements.md#auto-against-forced-strategies) | met |
| scaling, 2 to 16 cores | 80% of linear | 63% | `profile-scaling-2`, `profile-scaling-16` | **missed** |
| scaling, 200 workers | correct, within 2 s | correct; 2,445 ms; 1,493 and 1,859 ms in two earlier runs | [scale](#200-and-1000-nodes) | **missed** in the latest run |
| scaling, 1,000 nodes | correct, within 2 s | correct in a small sample; 2,669 ms | [scale](#200-and-1000-nodes) | **missed** |
| 1,000 queries, 1M keys | create or drop in 1 s; others within 2 s | 709 ms; 1,010 to 2,529 ms, at up to 500,000 events/s | [query lifecycle](earlier-measurements.md#speed-of-create-and-drop) | **missed** in one run of three |

Rows whose source is another page were measured at earlier commits, except Flink's. [Another file](earlier-measurements.md#stall-per-fault) has the results
of random faults.

## Latency at a fixed rate

![Commit latency against the event rate](images/latency.svg)

`scripts/plot-latency` draws the plot from [latency.csv](latency.csv). Times are in milliseconds, after a warm-up of 30 s. The rate
is 2M events/s unless the case names another. Sixty seconds include one whole minute of event time, when most windows close.

| case | seconds | worker cores, used | broker cores | p50 | p99 | worst query's p99 | maximum | rows compared |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `main` | 600 | 4, 2.13 | 7.5 | 217 | 486 | 594 | **2,549** | 9,570,540 |
| `latency-500000` | 60 | 12, 2.21 | 7.5 | 157 | 246 | 281 | 361 | 1,068,692 |
| `latency-1000000` | 60 | 12, 2.71 | 7.7 | 163 | 261 | 290 | 364 | 2,129,990 |
| `latency-2000000` | 60 | 12, 3.91 | 8.5 | 196 | 324 | 358 | 536 | 1,963,616 |
| `latency-4000000` | 60 | 12, 6.02 | 10.1 | 328 | 823 | 1,133 | 1,198 | 2,030,341 |
| `faults` | 30 | 12, 4.34 | 8.3 | 215 | 3,317 | 3,517 | 3,651 | 3,018,427 |
| `pause-10s` | 30 | 12, 3.71 | 7.7 | 258 | 3,203 | 3,451 | 3,461 | 1,884,646 |
| `pause-60s` | 130 | 12, 3.04 | 7.9 | 7,051 | 21,967 | 24,031 | 24,031 | 3,975,656 |
| `syncing` | 60 | 4, 2.15 | 2.8 | 10,567 | 11,943 | **12,167** | 12,343 | 3,688,167 |

After a pause, latency counts from the partition's return. It was under 2 s again after 4 s and 34 s. Drained means that the lag is
below one second of the feed.

In `main`, latency exceeded 2 s during one second, 73 s into the feed, for an unknown reason. That minute's p99 was 1,417 ms, and
the other nine had 395 to 599 ms. The mean lag was 630,000 records in the first minute and 643,000 in the last. The job wrote
5.44 million rows per second, at an efficiency of 903,000. The generator used 2.75 cores and the coordinator 0.08, and the worker
had 6.5 GiB resident. Its 120 checkpoints averaged 52 MB and 314 ms, and paused a task for at most 519 ms, warm-up included. After the
cold start, the p99 peaked at 4.7 s, and was under 2 s after 16 s.

**The brokers need more cores than the workers**, and almost as many at a quarter of the rate.

## Many worker processes, with faults

`workers-N` runs the main job for 135 s on N one-thread worker processes, three brokers and two coordinators, and injects
faults at the full rate. These runs used the engine of e304249 on a VM with 32 AMD EPYC (Zen 5) vCPUs and **64 GiB**. No process was
pinned. Each worker had a 768 MiB heap and 1.0 GiB resident. Two brokers kept their logs in tmpfs, which needs
`mount -o remount,size=52G /dev/shm` on such a machine.

**Sixteen workers fit, and 22 exhaust the memory**, of which the logs take up to 31 GiB. In both runs, a sample of the keys of 12 queries
and all late records equalled the reference. A fault's row has the highest commit latency, and how long after the fault it was under 2 s again.

| second | fault | `workers-16` | `workers-22` |
| --- | --- | --- | --- |
| 50 | 1 s at 10M events/s | 2.1 s; 3 s | 4.1 s; 6 s |
| 60 | a worker killed | 4.9 s; 7 s | 7.2 s; 10 s |
| 72 | another worker paused | 4.3 s; 5 s | 4.4 s; 5 s |
| 82 | that worker resumed, and given a task | 1.6 s | 2.5 s; 5 s |
| 92 | the leading coordinator killed | 0.6 s | 0.6 s |
| 104 | a broker killed | **6.0 s**; 7 s | **6.0 s**; 8 s |
| 116 | the broker restarted, and then the other two nodes | 3.3 s; 19 s | **14.2 s**, with 0.8 GiB free; not before the feed ended |
| | p50 and p99 from second 45, ms | 382; 4,791 | 652; 13,263 |
| | cores of the workers, without the restarted one | 8.2 | 12.0 |
| | rows compared | 966,719 | 2,215,883 |

At f0c6555, `workers-16` equalled the reference in 1,951,734 rows. Its highest latencies were 3.1 s for the burst, 4.2 s for the killed worker,
3.5 s for the paused one, 0.7 s for the coordinator, 5.6 s for the broker and 3.6 s after the restarts.

One worker with four threads needs 2.13 cores for the same feed without faults, so use few processes with many threads.

## Preloaded log

These runs have four worker cores, except for scaling. They include the start of the dataflow and JIT compilation, so a short run
is much less efficient than its second half.

| case | million events | million events/s | efficiency, thousands | in the second half | rows compared |
| --- | --- | --- | --- | --- | --- |
| `preloaded`, tag `baseline` | 50 | 1.65 | 453 | 544 | 536 |
| `preloaded` | 50 | 2.73 | 715 | 994 | 1,034,869 |
| `preloaded`, tag `baseline` | 50 | 1.70 | 474 | 558 | 186,869 |
| `preloaded` | 50 | 2.61 | 689 | 894 | 2,176,562 |
| `preloaded`, tag `baseline` | 50 | | stopped by a timeout of 72 s | | |
| `preloaded` | 50 | 2.73 | 726 | 975 | 2,520,550 |
| `profile-scaling-2` | 152 | 1.97 | 976 | 1,080 | 52,059 |
| `scaling-4` | 304 | 4.30 | 1,111 | 1,251 | 2,125,881 |
| `profile-scaling-16` | 500 | 10.02 | 716 | 789 | 68,062 |
| `basic` | 150 | 7.69 | 2,071 | 2,485 | 944,249 |
| `json` | 50 | 1.77 | 471 | 567 | 738,750 |
| `keyed` | 50 | 2.64 | 715 | 930 | 1,868,497 |
| `long-frames`: up to 5,000 rows, 6.8 results per event, 12 GB heap | 50 | 2.17 | 604 | 720 | 2,667,552 |
| `filters`: 300 different ones, 12 GB heap | 20 | 1.11 | 286 | 324 | 1,367,940 |
| `firehose`: 76 results per event at 241 ns each, 16 GB heap | 6 | 0.19 | 55 | too short | 971,907 |
| `profile-sensors` | 30 | 1.74 | 476 | 619 | 681,219 |
| `profile-payments` | 30 | 1.31 | 348 | 436 | 142,234 |

`preloaded` and `scaling-4` ran at 4f2ae4d. The first six runs alternated in that order, and the two complete pairs give **1.58 and 1.45 times the
baseline's efficiency**. The baseline ran a copy of the script with `BENCH_OPTIONS='--sample-queries 3 --sample-keys 0.002'`. Six times the input took
four times the CPU time, and 6,520 MiB resident against 6,460 to 6,469, with the same fixed heap.

On the Zen 5 VM at e304249, `scaling-4` gave **923,000, which misses the target**, and 1,042,000 in its second half. `basic` gave
1,754,000. The engine is that of 08e7118, so the target is met on one machine and missed on another. On a VM of that type at f0c6555, two alternating pairs of
`preloaded` gave 547,000 against the baseline's 327,000, and 568,000 against 353,000. A third pair was stopped after the baseline's 334,000.

## Commands

The `coordinator` case timed these at 5ca0db7, with three brokers, three workers and two coordinators.

| step | measured |
| --- | --- |
| `cluster start` | 10.4 s |
| `COPY` of 40,000 symbols, including the client's start | 1.6 s |
| idle with 300 queries | 0.08 cores per worker, 0.09 for the coordinator, 0.12 per broker |

Creating the 300 queries in one request took 5 s with one broker at 4f2ae4d. Verifying a sample took 9 to 11 s in
`preloaded`, and 58 s for the 1,260 million events of `main`. The `generate` case wrote 100 million events in 8.9 s, on eight threads.

## Roofline

These are nanoseconds per event of `standard.sql`: async-profiler's shares in the second half of `profile-scaling-2` and
`profile-scaling-16`, times the CPU time per event. The limits multiply counts of bytes, values and cache lines by unit costs.

| code | 2 cores | 16 cores | limit | basis of the limit, and designs tried |
| --- | --- | --- | --- | --- |
| decompressing the source | 21 | 25 | 17 | about 46 bytes |
| Avro decoding and encoding | 162 | 194 | 58 | [codecs](frame-and-codec-speed.md), [record path](record-path-speed.md) |
| filters, joins and expressions | 97 | 140 | 24 | [operators](operator-speed.md) |
| exchange and merge | 80 | 187 | 28 | [exchange](exchange.md) |
| `OVER` | 111 | 97 | 43 | [frames](frame-and-codec-speed.md), [prefetching](runs-and-prefetching.md) |
| panes and window merges | 103 | 192 | 98 | [windows](window-speed.md) |
| checkpoints | 8 | 7 | 7 | |
| compressing the output | 98 | 119 | 148 | 92 bytes with the lz4 library; the measured commit had [another compressor](record-path-speed.md#the-compressor-is-removed) |
| record batches, sockets and the Kafka client | 66 | 165 | 43 | about 78 bytes with a checksum and two copies, and 3.7 varints; [Kafka client](kafka-client.md) |
| readers, steps and the graph | 56 | 81 | | |
| JIT compilation, garbage collection and the rest | 59 | 39 | | [tuning](system-tuning.md) |
| coordinator, at its share of the whole run | 64 | 19 | | |
| **total** | **926** | **1,268** | **466** | |

Sixteen cores miss linear scaling for two reasons. An event costs 37% more, mostly in the exchange, the windows and the Kafka client.
At that size the hot keys are split, which [adds stages](runs-and-prefetching.md#why-split-keys-cost-more). The workers also
use only 86% of their cores, against 94% of two.

The other schemas have [rough rooflines](window-speed.md#rooflines-of-the-other-schemas). No single stage explains their miss.

| workload | ns per event, second half | roofline | `OVER` | exchange | expressions | windows |
| --- | --- | --- | --- | --- | --- | --- |
| sensors | 1,615 | 504 | 26% | 18% | 12% | 15% |
| payments | 2,291 | 604 | 16% | 23% | 25% | 12% |

The `limits` case measures the unit costs with JMH, on one core (4df28cf). The errors are 99.9% confidence intervals. The operators'
limits assume 0.6 ns per value and 10 ns per cache line, which lies between the sequential and the random cost.

| operation | ns |
| --- | --- |
| loading a random cache line of 512 MiB: dependent, independent | 177 ± 57, 19 ± 5 |
| loading a line sequentially | 3.7 ± 0.4 |
| copying a line: in memory, in the cache | 7.0 ± 1.0, 1.5 ± 0.3 |
| gathering a cached value; dividing it | 0.68 ± 0.10; 2.2 ± 0.1 |
| a varint of 3 or 4 bytes, byte by byte: encoding, decoding | 5.8 ± 2.7, 6.6 ± 1.7 |
| lz4, per uncompressed byte: compressing, decompressing | 1.61 ± 0.08, 0.36 ± 0.03 |
| CRC32C, per byte | 0.05 ± 0.01 |

## Flink

The commands ran one after another on one VM with 32 AMD EPYC (Zen 3) vCPUs, with exactly-once sinks, at commit 08e7118.
Bullpen's figures for `standard.sql` are from 4f2ae4d, on another VM of that size.
Each Flink figure is from one run. Both engines read the same kind of feed, but Flink a shorter one, so that the runs on
`standard.sql` took similar times.

| queries | Flink's run | Flink, events per CPU-second | [Bullpen](#preloaded-log) | ratio |
| --- | --- | --- | --- | --- |
| `basic.sql` | 40 million events in 65 s, with 6 checkpoints | 35,619 | 2,070,965 for 150 million events in 20 s | **58** |
| `standard.sql` | 2 million events in 97 s, with 2 checkpoints | 1,728 | 1,111,071 for 304 million in 71 s | **643** |
| | | | 715,308 for 50 million in 18 s, the median of three | 414 |

The targets are 50 and 500, and neither margin is large. Flink has also reached 43,048 on `basic.sql`, on another VM of this size,
which would make that ratio 48. Two million events span only one second, so closing the windows gave Flink 3.0 rows per event
against Bullpen's 2.7. Its efficiency [rose with the length of the run](measuring.md#comparisons-that-misled), and may rise further.

On a VM with 32 Zen 5 vCPUs and 64 GiB, at f0c6555, the ratio for `basic.sql` was **43, which misses the target**: 1,520,835 against
35,512. On another such VM at e304249 it was 45, and 597 for `standard.sql`: 922,638 against 1,546. Flink needs about 23 GiB outside its heap there, so it had `--heap 32g`.

## 200 and 1,000 nodes

Each column is **one run**: the worst of three on 200 workers, and one of a build shortly before the release on 1,000 nodes. The kill and the pause took place during the warm-up. Their times come from progress lines that
are 2 to 3 s apart, and their time targets were set for 12 cores on one machine.

| case | target | 200 workers | 1,000 nodes, 971 of them workers |
| --- | --- | --- | --- |
| measured interval, after a warm-up of 200 s | | 360 s | 60 s |
| throughput | 2M events/s | 2.00M, with a flat lag | 2.00M, with a flat lag |
| rows equal to the reference, in a sample of the whole run | all | all 2,074,506, and 107,459 late records | all of only 569, and 43,849 late records |
| commit latency: median, p99, maximum | | 935, 1,757, 3,103 ms | 1,366, 2,597, 2,943 ms |
| worst query's p99 | 2 s | 2,445 ms: **missed** | 2,669 ms: **missed** |
| 8% symbol: busiest task's rows over the mean | 1.5, up to 200 workers | 1.29 | 2.29 |
| checkpoint, from the start of its step: mean, maximum | 2 s | 902, 1,913 ms; 37 of 68 MB | 1,432, 1,921 ms; 13 of 94 MB |
| p99 with checkpoints | 10% above none | [11% below](scale.md#all-runs-with-and-without-checkpoints) | not measured |
| a partition paused for 10 s: growth of the worst worker | 256 MB | 21 MiB resident; 46 MiB of heap after a collection | not measured |
| then additional late records | none | none | |
| then p99 under 2 s again | 10 s | at most 8 s | |
| worker killed: output resumes; latency is back | 5 s; 10 s | about 9 s; 15 s: **missed** | about 12 s; 26 s: **missed** |
| worker memory | fits 4 GiB | 2.2 GiB resident, with a 2 GiB heap | the same heap |
| creating the 300 queries; then the first output | | 8 s; 16 s | 59 s; 22 s |

Latency covers 50 random queries, because the one client's network cannot carry all results. Each worker compiles code on its
one core, so on 200 workers a cold start takes 40 to 75 s to stay under 2 s. The 50% symbol was measured only
[on one machine](../docs/scale.md#hot-keys).
