# Measurements of releases 0.2.0 and 0.3.0, and of early builds of 0.4.0

The documentation gave these figures until release 0.4.0. "Current" and "today" mean the version that a section names, or else the one at the time of its runs.
[Performance](../docs/performance.md) has the present figures, and [another file](first-release-measurements.md) those of release 0.1.0.

## Method

`scripts/measure-targets CASE...` runs the cases that are named below, and [benchmark](../docs/benchmark.md#figures) defines the figures.
*Efficiency* is events per CPU-second of the workers and the coordinator.

Unless a section says otherwise:

- The figures are those of release 0.2.0, which the tables call current.
- All processes of a run shared a VM with 32 AMD EPYC (Zen 3) vCPUs and 128 GiB, on a host with other tenants. One worker process was pinned to its own cores.
- Two to four runs shared that VM, on separate cores, which makes each slower than it would be alone. For that, each was started as
  `taskset ... ./bullpen bench --base-port ... --sample-queries 2 --sample-keys 0.001`, with its case's feed and worker.
- Brokers did not sync, and kept their logs **in memory (tmpfs)**. Preloaded runs had one broker. Source and results used Avro and lz4.
- Each figure is **one run**, unless several are listed. Repeated runs differ by 10 to 25%.
- Each run compared all late records, and the hot key and random other keys of two queries, with the reference: at least a million rows. All were equal.
  The samples of older versions lack the hot key, and some have under 1,000 rows.

| variable | sets |
| --- | --- |
| `DURATION`, `WARM_UP` | the length of the feed of `main`, `cores-N`, a mix or a preloaded case, and its unmeasured start if paced |
| `MIX_THREADS`, `MIX_HEAP` | the worker of a mix; 8 and `24g` |
| `SAMPLE_QUERIES` | the number of verified queries; 12 |
| `BENCH_OPTIONS`, `BENCH_HEAP_OPTIONS` | further options of `bullpen bench`, and its heap |

## Targets

Misses come first. A target counts as met by the worst of three runs, so a result from fewer is provisional.

| case | target | measured | result |
| --- | --- | --- | --- |
| main job and a mix on separate machines | worst query's p99 of 2 s for ten minutes | [4.8 and 9.2 s](#separate-machines) | **missed** |
| 200 one-core workers, from the start | worst query's p99 of 1.5 s | [69 s by default, and more in one exchange](separate-machines.md#200-one-core-workers) | **missed** |
| every mix on 8 cores | 2M events/s within 2 s | [314,000 for the worst, and 992,000 for a typical one](#longer-logs), on preloaded logs | **missed** |
| efficiency of the mixes | geometric mean of 400,000 in steady state | [89,000 from a cold start](#mixes); 139,000 for a typical one in steady state | **missed** |
| the same against release 0.1.0 | 8 times | 1.9 times; 2.0 for that typical one | **missed** |
| efficiency of the main job | twice that of release 0.1.0 | [0.93 to 0.97 times](#the-main-job-on-a-preloaded-log) | **missed; slower than that release** |
| Nexmark | 5 times Flink's efficiency on each query | [1.4 to 5.4 times](#nexmark) | **missed**, except on q11 |
| start of a new cluster | no result above 2 s | [1.96 to 2.4 s](#standbys) | **missed** in two of three runs |
| one of 200 workers killed, without a standby | output within 5 s | [10 s](#200-workers) | **missed** |
| main job at 2M events/s for ten minutes | 2 worker cores | [3, measured for one minute](#latency-at-a-fixed-rate) | **missed** |
| JSON in and out | 500 ns per event more than Avro | [720 ns, and 650 in the second half](#cores-and-formats) | **missed** |
| all nodes, with brokers | 5 cores; 3 at 250,000 events/s with JSON | [6.8](#latency-at-a-fixed-rate); [4.1](#brokers) | **missed** |
| scaling from 2 to 16 cores | 85% of linear | [68%](#cores-and-formats); not measured for mixes | **missed** |
| default local cluster | worst query's p99 of 1 s at 500,000 events/s | [0.7 to 4.6 s](#default-local-cluster) | **missed** in one run of three |
| worker killed or paused, with a standby | no result above 2 s; a gap of 1 s | [1.6 s and 0.7 s in two runs; 3.8 s for a kill in a third, on a busy machine](#standbys) | **missed** in one run of three |
| rolling restart, added worker | no result above 2 s | [1.4 s](#standbys) | met in two runs |
| 30 `ASOF` queries on 4 cores | worst query's p99 of 2 s | [777 ms](#trades-joined-to-quotes) | met in one run |

These were measured only on [release 0.1.0](first-release-measurements.md). [Guarantees](#stall-per-fault) has the other faults.

| case | target | release 0.1.0 | source |
| --- | --- | --- | --- |
| 1,000 nodes | worst query's p99 of 1 s | **2.7 s** | [scale](#200-workers) |
| worst query's p99 on 12 cores | 250 ms | **358 ms**; [other rates](images/latency.svg) | `latency-2000000`, `scripts/plot-latency` |
| 1 s at 10M events/s | no result above 2 s | at most 900 ms | `faults` |
| worker killed, without a standby | | a gap of 3.2 s | `faults` |
| coordinator killed | no pause; SQL in 10 s | a gap of 181 ms; 4.1 s | `coordinator` |
| source paused for 10 or 60 s | 64 MiB more per worker; the 10 s drained in 10 s | at most 22 MiB; 3 s | `pause-10s`, `pause-60s` |
| hot key at 8% and 50% | busiest task at 1.5 times the mean | met | [hot keys](#balance) |
| `auto` partitioning | within 10% of the best strategy | met | [planner](#auto-against-forced-strategies) |

## Latency at a fixed rate

The main job ran at 2,000,000 events/s, alone on all 32 vCPUs, and the two releases alternated. Three brokers kept three replicas in segments of 8 MiB, one of them on
disk. Each run measured 60 s, after a warm-up of 70 s on three cores and 40 s on four. The `--latency-target` was the default of 1 s.
Latencies are in milliseconds, and lag did not grow. **No run lasted the ten minutes that the target specifies.**

| case | release | cores used: worker, brokers | efficiency, thousands | p50 | worst query's p99 | maximum |
| --- | --- | --- | --- | --- | --- | --- |
| `cores-3` | 0.3.0, at c8aa8c17 | 2.1 to 2.4, 3.9 to 4.4 | 847, 880, 769 | 507 to 581 | 824, 822, 925 | 1,002 |
| `cores-3` | 0.2.0 | 2.1 to 2.3, 3.8 to 5.4 | 811, 917, 896 | 508 to 596 | 1,044, 816, 786 | 1,101 |
| `cores-4` | 0.3.0, at 5afaa48a | 2.1 to 2.2, 3.7 to 3.8 | 858, 851, 841 | 464 to 470 | 787, 755, 789 | 880 |
| `cores-4` | 0.2.0 | 2.2 to 2.4, 4.0 to 5.8 | 820, 850, 781 | 475 to 544 | 858, 798, 852 | 971 |

During the warm-up on three cores, the p99 reached **2.1 to 4.0 s**, and exceeded 2 s until second 5 to 30. In 0.2.0 that was 2.4 to 2.9 s, until second 11 to 16.
The job needs spare cores to clear that backlog. Confined to 16 vCPUs of a busy VM, one `cores-4` run still had a p99 of **12 s** after its warm-up, and one of 0.2.0 had 2.7 s.

Neither two cores nor any mix reaches that rate even on a preloaded log. `BENCH_OPTIONS='--rate N' scripts/measure-targets paced-mix-SEED` measures a mix's
latency at a lower rate, which has been done only on [an earlier build](mixes-end-to-end.md#figures-that-were-not-measured-again).

## The main job on a preloaded log

`preloaded` processes 60 million events on four cores, including the start of the dataflow and JIT compilation. The four versions ran side by side in three
rounds, and their workers exchanged cores every second.

| version | million events/s | efficiency, thousands | in the second half | current version over it, by round |
| --- | --- | --- | --- | --- |
| current | 2.00, 2.19, 2.12 | 527, 593, 556 | 651, 701, 655 | |
| release 0.1.0 | 2.13, 2.43, 2.21 | 557, 639, 572 | 680, 774, 706 | **0.95, 0.93, 0.97** |
| commit d0b22b05, between the two | 1.85, 1.98, 1.92 | 487, 542, 502 | 596, 664, 596 | 1.08, 1.09, 1.11 |
| commit 4548b35, the [baseline](baseline-and-recovery-time.md) | 1.11, 1.35, 1.29 | 328, 405, 384 | 446, 495, 496 | 1.61, 1.46, 1.45 |

### Cores and formats

The second half of each run is in parentheses.

| case | cores | million events | million events/s | efficiency, thousands |
| --- | --- | --- | --- | --- |
| `json` | 4 | 60 | 1.52 (1.82) | 397 (477) |
| `preloaded`, beside it | 4 | 60 | 2.14 (2.66) | 556 (692) |
| `scaling-16` | 16, of which it used 12.7 | 240 | 6.70 (7.86) | 510 (593) |
| `scaling-2` | 2 | 100 | 1.23 (1.46) | 584 (705) |

The cases `keyed` and `uneven` change the layout of the source, and `one-by-one` creates the queries during the feed. They were
[measured on earlier builds](mixes-end-to-end.md#figures-that-were-not-measured-again).

## Mixes

`scripts/measure-targets mix-SEED` processes 10 million preloaded events on eight cores, with a heap of 24 GiB. The twelve consecutive seeds were drawn
after all tuning, and the runs alternated with release 0.1.0. They last only 12 to 22 s, so they measure **a cold start**, JIT compilation included.
Rates and efficiencies are in thousands.

| seed | keys | price | events/s | efficiency | mean checkpoint, s | release 0.1.0: events/s, efficiency | ratio of efficiencies |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 42867 | 500,000 | 64-bit | 458 | 64 | 7.8 | suspends queries | |
| 42859 | 500,000 | 128-bit | 482 | 70 | 4.7 | 162, 22 | 3.2 |
| 42863 | 500,000 | double | 509 | 71 | 8.1 | suspends queries | |
| 42856 | 50,000 | 128-bit | 486 | 73 | 7.2 | 214, 29 | 2.5 |
| 42864 | 50,000 | 64-bit | 549 | 77 | 2.4 | 384, 54 | 1.4 |
| 42860 | 50,000 | double | 564 | 81 | 3.9 | 264, 37 | 2.2 |
| 42862 | 10,000 | 128-bit | 638 | 95 | 2.7 | 322, 44 | 2.1 |
| 42858 | 10,000 | 64-bit | 673 | 98 | 1.4 | 343, 52 | 1.9 |
| 42861 | 1,000 | 64-bit | 692 | 105 | 2.0 | 448, 66 | 1.6 |
| 42866 | 10,000 | double | 734 | 114 | 1.3 | 547, 78 | 1.5 |
| 42865 | 1,000 | 128-bit | 755 | 116 | 1.4 | 453, 63 | 1.8 |
| 42857 | 1,000 | double | 832 | 126 | 1.6 | 491, 70 | 1.8 |

The mean ratio under [Targets](#targets) is the geometric mean of the ten seeds that the release completes.

### Longer logs

`DURATION` sets a longer log. The second half of each run is in parentheses. In these runs, events counted when they were read, which is up to several
seconds before they are computed, so the second half is understated.

| seed | keys | heap | million events | events/s | efficiency | mean checkpoint |
| --- | --- | --- | --- | --- | --- | --- |
| 42867, the worst | 500,000 | 24 GiB | 30 | 314 (**103**) | 44 (**14**) | 17.1 s, 1,152 MB |
| 7931, the worst of twelve other seeds | 500,000 | 32 GiB | 30 | 538 (517) | 76 (74) | 9.9 s, 1,628 MB |
| 42862, the nearest to the geometric mean | 10,000 | 24 GiB | 80 | 992 (996) | 136 (139) | 4.2 s, 299 MB |
| the same in release 0.1.0 | 10,000 | 24 GiB | 80 | 434 (500) | 59 (69) | 6.2 s, 229 MB |

Two of these cases also ran alone on the VM, with the releases alternating. Release 0.3.0 was at 6a1a0cd0 for the first and at 6417b974 for the second.

| seed | thousand events/s of each run in 0.3.0 | in 0.2.0 |
| --- | --- | --- |
| 42862 | 1,212, 1,484, 1,665 | 1,277, 1,276, 1,651 |
| 42867 | 477, 423, 498 | 430, 490, 473 |

**No mix with 500,000 keys reached a steady state**, because its frames fill for many minutes. Seed 42867 became several times slower during its run, probably
because its state [moved to disk](state-store.md#state-on-disk). It was not run with the 32 GiB that the target allows.

## Trades joined to quotes

`workloads/quotes` has 30 `ASOF` queries over 2,000,000 quotes and 200,000 trades per second, which yield 1,050,000 rows per second. The target is a p99 of 2 s on 4 worker cores.

| case, with three brokers | result |
| --- | --- |
| `quotes`: one worker of 4 cores, 60 s after a warm-up of 30 s | **Met**: the worst query's p99 is 777 ms, and the maximum 914 ms. The worker used 2.45 cores, and the efficiency is 839,000. |
| `quote-faults`: two such workers; quotes pause for 10 s | The backlog takes 9 s, and the dataflow then restarts once. Latency peaks at 10.4 s, and is still 5.5 s when the next pause stops the output. |
| then trades pause for 10 s | Latency is below 2 s again after 7 s. |
| then an active worker is killed | Latency peaks at 3.2 s, and is below 2 s again after 7 s. |

Both runs equalled the reference on 9 to 11 million rows, a sample of the 24 queries that are keyed by symbol; one of them had no row in it.
With the same faults at 22,000 events/s, every row of all 30 queries did.

## Default local cluster

```sh
./bullpen cluster start --data-dir DIRECTORY
./bullpen bench --data-dir DIRECTORY --rate 500000 --duration 95s --warm-up 30s --sample-queries 2 --sample-keys 0.002
```

Its one broker [syncs every record](kafka-safety.md#write-ahead-log). All nodes, the generator and the consumer shared 8 AMD EPYC vCPUs. The runs
of the first row measured 65 s, and the others 25 s. In the first run, on a new VM, a worker missed its heartbeats, and the recovery outlasted the warm-up.

| disk | events/s | worst query's p99 of each run, ms | broker cores |
| --- | --- | --- | --- |
| the VM's own | 500,000 | **4,643**, 678, 813 | 1.8 to 2.2 |
| limited to 3,000 operations and 125 MiB per second | 200,000 | 1,328 | 1.4 |
| the same | 500,000 | **6,467** | 1.5 |

## Roofline

The limits are **estimates** in nanoseconds per event, which multiply counts of bytes, values and cache lines by unit costs. In the second halves above, the
main job on four cores needs about 1,500, and the typical mix 7,200: **3.2 and 5.6 times their limits**. The journal has
[an earlier build's time in each stage](mixes-end-to-end.md#figures-that-were-not-measured-again).

| stage | limit of the main job | limit of a mix | basis of that limit |
| --- | --- | --- | --- |
| filters, joins and expressions | 24 | 100 | 25 values at each of four exchanges, and listing 63 selected rows; [masks](masks-and-estimates.md) |
| exchanges | 28 | 130 | [three channels and one regrouping](exchange.md#several-exchanges-of-one-stream) of ten columns |
| `OVER` | 43 | 570 | [20 cache lines, 58 results and 43 appended rows](lazy-frames.md#what-a-mix-needs), with 50,000 keys |
| windows | 98 | 155 | [35 updates](shared-panes.md#roofline); 265 with 500,000 keys |
| Avro decoding and encoding | 58 | 90 | the main job's, scaled by [the codecs' times](json-speed.md#codecs-alone) |
| lz4 | 165 | 190 | 104 bytes of results, and the source |
| record batches and the Kafka client | 43 | 50 | a checksum and two copies per byte |
| readers, steps and checkpoints | 7 | | |
| **total** | **466** | **1,285** | |

The `limits` case measures the unit costs with JMH, on one Zen 3 core, with 99.9% confidence intervals. The operators' limits assume
0.6 ns per value and 10 to 12 ns per cache line.

| operation | ns |
| --- | --- |
| loading a random cache line of 512 MiB: dependent, independent | 177 ± 57, 19 ± 5 |
| loading a line sequentially | 3.7 ± 0.4 |
| copying a line: in memory, in the cache | 7.0 ± 1.0, 1.5 ± 0.3 |
| gathering a cached value; dividing it | 0.68 ± 0.10; 2.2 ± 0.1 |
| a varint of 3 or 4 bytes, byte by byte: encoding, decoding | 5.8 ± 2.7, 6.6 ± 1.7 |
| lz4, per uncompressed byte: compressing, decompressing | 1.61 ± 0.08, 0.36 ± 0.03 |
| CRC32C, per byte | 0.05 ± 0.01 |

## Sizing

| 300 queries | events/s per core at full load |
| --- | --- |
| few distinct filters, one key (`standard.sql`), Avro | 500,000 after a start, then 600,000; 490,000 on 16 cores |
| the same with JSON in and out | 380,000 after a start, then 450,000 |
| mostly distinct filters, several groupings, up to 50,000 keys | 60,000 to 100,000 after a start |
| the same with 10,000 keys, in steady state | 120,000 |
| the same with 500,000 keys | 60,000 after a start, and as few as 13,000 once the state has grown |

| 300 queries | memory of all workers, measured with 0.3.0 |
| --- | --- |
| `standard.sql`, 40,000 keys | 6 GiB for four threads |
| distinct filters, up to 50,000 keys | 20 GiB sufficed for 10 million events; less was not measured |
| distinct filters, 500,000 keys | more than 24 GiB; 32 GiB sufficed for 30 million events of one mix |

### Brokers

Three replicating brokers need more cores than the workers of `standard.sql`. Each cell is one verified run of 20 s with the bundled broker, on 16 vCPUs
with logs in memory and steps of 100 ms. The workers and the coordinator used 2.5 and 1.2 more cores. [Longer runs](#latency-at-a-fixed-rate) with the default steps needed slightly less.

| broker cores in all | 2,000,000 events/s, Avro | 250,000, JSON |
| --- | --- | --- |
| followers fetch continuously, as on other Kafka clusters | 7.5 | 6.6 |
| [at most every 10 ms](../docs/kafka.md#bundled-broker), the default | 4.8 | 2.9 |
| also, producers and consumers send a request every 50 ms, instead of 5 and 20 | 3.5 | 2.5 |

The first touch of the VM's memory adds [0.6 to 1.8 cores](commit-cost.md#followers-that-never-pause) to the first row and to the 4.8.
On another machine with 8 vCPUs, the default needed 3.3 and 4.1 cores at the lower rate.

Results are usually larger than the source. Before compression, `standard.sql` writes 92 bytes per event as Avro and 344 as JSON, and
the mixes write 54 to 207 as Avro. Multiply by the replicas and the retention. Checkpoints add about 6 MB/s for `standard.sql` at 1,000,000 events/s, and
several times that for a mix. The single broker of `bullpen cluster start` [writes each byte twice](#default-local-cluster).

## Separate machines

Each column is **one run** of ten minutes at 2M events/s from the first record, with default options and [16 brokers](../docs/benchmark.md#several-hosts). Samples of the output equal the reference.

| | target | `standard.sql` | mix 42864 |
| --- | --- | --- | --- |
| workers with 8 vCPUs, half of them for replicas | | 10 | 16 |
| commit latency: median, p99 | | 0.57, 2.0 s | 0.75, 5.8 s |
| worst query's p99 | 2 s | 4.8 s: **missed** | 9.2 s: **missed** |
| Kafka's floor: median, p99 | | 0.68, 2.2 s | 0.76, 3.4 s |
| seconds with a result above 2 s | | 55 | 163 |
| highest latency of the first 30 s | 2 s | 2.7 s: **missed** | 2.2 s: **missed** |

The highest peaks came while one virtual machine lost 40 to 65% of its CPU time to other guests. With 50 ms added to one broker, the mix's latency rose from 1.3 s to up to 7 s.
The standard queries write about 120 MB/s of results. With one copy, eight workers sent 133 bytes per event of the mix, results included, and with replicas sixteen sent 410.

## 200 workers

When 2M events/s meet 200 new one-core workers, today's version [falls behind by over a minute](separate-machines.md#200-one-core-workers). The figures below are of an earlier release, with a feed that began at a low rate.

Each column is **one run** of `standard.sql` at 2M events/s on 201 workers with one core each, and measured its last 70 s. Latency covers 50 random queries,
because the one client's network cannot carry all results.

| | target | `'parallelism' = '200'` | default options |
| --- | --- | --- | --- |
| active, standby and idle workers at the end | | 200, 0, 0 | 64, 64, 73 |
| rows equal to the reference, with the hot symbol | all | all 21,012,202 | all 26,153,632 |
| commit latency: median, p99, maximum | | 572, 916, 1,264 ms | 879, 16,367, 17,647 ms |
| worst query's p99 | 1.5 s; 1 s by default | 985 ms | 17,263 ms: **missed** |
| 8% symbol: busiest task's rows over the mean | 1.5 | 1.37 | 1.34 |
| longest checkpoint | 2 s | 1,028 ms | 6,006 ms |
| worker killed during the warm-up: output resumes; latency is back | 5 s | 10 s; about 19 s: **missed** | |

The default run **began with too few tasks**. It fell up to 29 s behind while it grew from 16 to 64, and had not drained that backlog when the measurement began.
In its last 38 s, no result took more than 1,154 ms.

An earlier forced run, whose output was not verified, paused one partition for 10 s. Its p99 was under 2 s again at most 10 s later. Latency without checkpoints,
memory during a pause, and 1,000 nodes were measured only on [release 0.1.0](first-release-measurements.md#200-and-1000-nodes), which had 2.7 s on 1,000 nodes.

## 3,000 queries

The queries are mix 5 with `QUERY_COUNT = 3000`, and write about 20 rows per event. Workers had 8 cores, and all were active. Each row is one run.

| workers | brokers | groups | offered events/s | committed rows/s | worst query's p99 | rows equal to the reference |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 4 | 1 | 250,000 | 3.1 million, over 45 s | 45 s and rising | all 3,859,095 |
| 15 | 16 | 3 | 520,000 | 10.1 million, over 35 s | 8.2 s, not rising | all 6,828,604 |
| 16 | 16 | 3 | 1,000,000 | none after about 15 s | | stopped |

So 3.75 times the workers did 3.2 times the work, though **neither held 2 s**. The third run overloaded the network until workers missed their heartbeats.
Release 0.2.0 then restarted its dataflows continually. Today's [handling of overload](#stall-per-fault) has been measured only on one machine.

## Three brokers with logs on disk

The brokers ran on separate machines with 8 cores, beside one worker. A TCP connection between two of them carried only 41 MB/s, which limits the rate. Latency covers 100 queries.

| events/s | duration | median | worst query's p99 | maximum | output |
| --- | --- | --- | --- | --- | --- |
| 200,000 | 10 minutes, 30 s of them warm-up | 427 ms | 1,264 ms | 1,935 ms | **not verified**; the comparison was stopped |
| 400,000 | 150 s, 60 s of them warm-up | 1,179 ms | **2,663 ms** | 2,893 ms | all 5,812,756 sampled rows equal |

## Hardware and commands

The nodes were virtual machines on shared hosts, whose speeds differ by up to a factor of two, with 4 GiB per vCPU. The 200 workers had 26 brokers and
a coordinator with 4 vCPUs, and a client with 8. Topics had 3 replicas, and brokers kept their logs in memory (tmpfs) unless stated. Traffic passed through
tunnels that use each node's cores, which is the reason for so many brokers.

```sh
bullpen broker --host "$HOST" --id "$ID" --quorum "$QUORUM" --sync false --insecure --property log.segment.bytes=33554432 \
    --property transaction.state.log.num.partitions=26 --property socket.listen.backlog.size=2048
bullpen coordinator --host "$HOST" --kafka "$KAFKA" --credentials credentials
bullpen worker --host "$HOST" --kafka "$KAFKA" --credentials credentials

bench=(bullpen bench --url "$URL" --kafka "$KAFKA" --generator-threads 4 --sample-queries 3 --sample-keys 0.001 --latency-queries 50)
"${bench[@]}" --rate 500000 --burst 15s:155s:2000000 --duration 170s --warm-up 100s
# With 'parallelism' = '200' in schema.sql. Kill the worker of task 0 after 118 s.
"${bench[@]}" --rate 200000 --burst 105s:115s:2000000 --duration 220s --warm-up 150s
```

## Coordination (simulation only)

`GrowthBenchmark 10 200 1000`, in the `faults` module, runs one query with two stages on all workers (4 GB heap). These figures are of release 0.1.0. Messages and links do not depend on
the data. Times are virtual and include no CPU.

| workers | messages/s per worker | of the busiest | kB/s per worker | kB/s at the coordinator | links | of the busiest | recovery | its catalog records |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 460 | 767 | 31 | 44 | 100 | 19 | 1.2 s | 3 kB |
| 200 | 374 | 673 | 14 | 655 | 5,470 | 55 | 1.4 s | 5 kB |
| 1,000 | 629 | 1,128 | 14 | 654 | 62,256 | 125 | 4.0 s | 10 kB |

## Standbys

`scripts/measure-targets standby rescale` runs `standard.sql` at 2,000,000 events/s on four workers with three pinned cores each. Three brokers and the clients
share the rest of a VM with 32 AMD EPYC vCPUs. `standby` has two copies on two workers each, and `rescale` one copy on all four. There are two runs of each, on
different builds, and a sample of each run's output equals the reference. Between events, the highest latency of a second is typically 0.65 to 1 s.

| event | case | highest commit latency, s | longest gap, s |
| --- | --- | --- | --- |
| worker killed | `standby` | 1.6, 1.4 | 0.4, 0.7 |
| worker paused for 4 s | `standby` | 1.6, 1.4 | 0.4, 0.7 |
| query created | `standby` | 1.95, 1.2 | 0.3, 0.8 |
| SIGTERM | `standby` | 1.6, 0.9 | 0.5, 0.3 |
| SIGTERM without a spare worker | `rescale` | 1.3, 1.3 | 0.5, 0.7 |
| worker added | `rescale` | 1.4, 1.0 | 0.5, 0.4 |
| first records of a new cluster | `bench` | 1.96, **2.3, 2.4** | |
| worker killed, with one copy whose shards all restore | `bench` | **7.5** | 5 |

A gap is a time without a row of any query. A takeover takes 0.1 to 0.5 s from the decision to the activation, and a planned change on shared workers 12 to 24 s in all.
The last two rows are from `bullpen bench --rate 2000000 --warm-up 0s --brokers 3 --threads 4 --pin-workers` with two or three workers. A new cluster can miss the 2 s for three seconds.

A further run at that rate, with TLS and other work on the machine, had 1.7 s for a pause, 1.8 s for an isolated worker, **2.5 s while a new standby started, and 3.8 s for a kill**.

Other cut links were measured only at 20,000 trades/s, once each, with `scripts/fault-test --workers 4 --replicas 2 --rate 20000 --kinds KIND,...`. No result took over 2 s.

| fault | longest stall of any partition, s |
| --- | --- |
| worker killed | 0.8 |
| the same, right after a pause of the standby | 1.0 |
| worker isolated | 1.0 |
| worker cut off from the brokers | 1.1 |
| link between two workers cut | 0.8 |

### A slow worker

In these runs of `standard.sql`, one of four workers was stopped for 270 ms of every 300. The figure is the greatest age of the committed event time, which is 0.9 to 1.2 s without a fault.

| threads per worker | events/s | standby | machine | age in each run, s |
| --- | --- | --- | --- | --- |
| 4 | 1,000,000 | yes | 32 AMD EPYC vCPUs | 1.9, 1.3, 1.7 |
| 4 | 2,000,000 | yes | the same, on an earlier build | 1.6 |
| 1 | 100,000 | no | 8 Intel vCPUs | **5.4**, and 1.1 after 10 s |

## Stall per fault

Measured without a [standby](#standbys), with `standard.sql` at **20,000 trades/s** over 200 symbols, and a second stream at 5,000: three brokers, two coordinators, three one-thread
workers and the clients, together on 8 cores of an AMD EPYC virtual machine. Each figure is from one
fault, in seconds. The targets are for 2,000,000 trades/s on 12 worker cores. At that rate, only a
[killed worker and a killed coordinator](../docs/performance.md) have been measured without a standby.

```sh
scripts/fault-test --seed SEED --faults N --kinds KIND,... --rate 20000 --java-option=-Xms512m
```

The stall is the longest time without a result on any partition of a per-trade query. "Caught up" is the time from the
fault to the last result, of any query, that took more than 2 s. The SQL outage is the longest time without an
acknowledged statement; the clients pause 0.4 s between statements.

| Fault | Stall | Caught up | SQL outage | Target |
| --- | ---: | ---: | ---: | --- |
| Worker killed | 3.2 | 3.3 | 1.5 | stall 5, caught up 10 |
| Worker killed and its disk erased | 2.5 | 2.9 | 0.6 | the same |
| Worker paused | 3.6 | 4.9 | 1.1 | |
| The same, then another table's only query dropped | 2.8 | 8.2 | 0.8 | |
| Worker stopped by SIGTERM | 1.0 | 0 | 1.2 | |
| Worker added | 1.0 | 0 | 0.9 | |
| Worker paused 80% of the time for 15 s | 3.0 | 16.1 | 0.8 | no restart loop |
| Worker paused past its timeout ten times in 40 s | 3.9 | 4.4 | 0.6 | no restart loop |
| Worker isolated | 3.0 | 3.0 | 0.6 | |
| Worker cut off from the brokers | 5.2 | 5.9 | 0.9 | |
| Link between two workers cut: both ways, one way | 3.4, 3.5 | 3.5, 4.0 | 0.6, 0.4 | |
| Worker's packets to the coordinators dropped | 1.3 | 0 | 2.4 | |
| Leader killed | 1.1 | 0 | 2.4 | no pause, SQL 10 |
| Leader stopped by SIGTERM | 0.8 | 0 | 2.1 | |
| Leader paused, isolated | 0.4, 0.4 | 0, 0 | 3.9, 7.0 | |
| Leader cut off from the workers | 6.4 | 8.9 | 0.9 | |
| Both coordinators killed, restarted after about 6 s | 0.4 | 0 | 14.2 | no pause |
| Broker killed | 4.4 | 5.1 | 5.9 | |
| Broker killed and its disk erased | 4.0 | 4.4 | 4.0 | |
| Broker's disk full | 4.2 | 4.7 | 4.4 | |
| Broker paused | 6.5 | 8.1 | 6.3 | |
| Broker stopped by SIGTERM | 2.2 | 4.6 | 2.3 | |
| Broker isolated | 7.1 | 7.1 | 4.1 | |
| Broker cut off from the other brokers | 3.8 | 4.2 | 3.4 | |
| The same, then a worker killed | 3.7 | 8.1 | 3.1 | |
| Worker killed, then during recovery a worker, a broker, the leader | 3.4, 4.6, 8.4 | 3.9, 4.7, 8.8 | 1.4, 2.9, 2.4 | |
| All nodes killed, restarted after 6 s | 48.2 | not measured | 38.9 | |
| Another query's result topic deleted | 1.8 | 4.8 | 0.9 | |
| Source partitions added | 1.9 | 4.9 | 0.6 | |
| Source partition silent, with an `'idle-timeout'` of 3 s | 3.5 | 4.0 | 0.4 | |

Commits are about 0.3 s apart without any fault. A broker fault takes about 3 s longer if that broker is Kafka's active controller. A restarted node's
return stalled output again for up to 3.2 s. Stalls vary between runs: in another, the return of an erased broker took 8.5 s. With an earlier build on Kafka 3.9.1, a killed worker stalled output for 3.0 s and an isolated broker for 10.1 s.

## Results on one machine

These three runs gave the stalls above. They ran side by side, once, each on 8 cores of a 32-core machine, without a standby. Together they had every kind of fault except quotas and saturation.
None left a missing, repeated, misordered or differing record, or lost a statement. The latency excludes the cluster's start, which is a [known issue](../docs/known-issues.md).

| Seed | Faults: every third in `--help`, from | Results | Latency between faults: median, p99, maximum |
| --- | --- | ---: | --- |
| 8200 | `terminate-worker`; 13 | 36,200,047 | 347, 1,126, 1,826 ms |
| 8201 | `kill-worker`; 14 | 55,698,546 | 401, 1,356, 1,701 ms |
| 8202 | `pause-worker`; 13 | 41,162,911 | 386, 919, 1,152 ms |

Seed 51804 passes under all three [quotas](../docs/kafka.md#quotas). A request quota of 1% stalled output for 34 to 56 s in three runs. The fetch quota is 80% of the feed, and every dataflow reads the
source within it, so output falls minutes behind. At 500 trades/s that quota barely covers the catalog, and the test fails.
`--kinds low-fetch-quota` allows 46% of the feed for two minutes, requires a commit every 10 s, and **fails**: output stalled for 28.6 s at 20,000 trades/s (seed 8101, `basic.sql`)
and for 43.2 s at 2,000 (seed 8100, `standard.sql`). Neither run had a restart or wrong output.

One run lasted two hours: seed 8010 at c8aa8c17, with `--automatic --interval-join --rate 500` and the kinds of the table. It recovered from all 166 faults, and its 52,641,869 results were right.
On its overloaded machine it **failed** the latency check, with 2,645 ms between faults.

The other runs are too short for a catalog snapshot, and have too few tasks for checkpoint index files. During faults, clients send one statement
at a time. Only the simulation injects random faults into those two mechanisms and into batches of `CREATE QUERY`.

## Results on separate machines

The same clients and audit ran against three brokers, a coordinator and four workers, each on a two-core virtual machine,
with `standard.sql` at 50,000 trades/s, on a build before release 0.1.0. A power loss discarded all writes that were not synced.
Each fault was injected once, by the machines' host; `scripts/fault-test` cannot do that. Times are in seconds, and the
network was tunneled, so they are only indicative.

| Fault | Stall | Caught up | SQL outage |
| --- | ---: | ---: | ---: |
| A worker loses power | 2.7 | 3.3 | 0.9 |
| A broker loses power; its return stalls output for another 6.0 s | 5.4 | 9.4 | 8.3 |
| All workers and the coordinator lose power for 4 s | 14.1 | 18.3 | 10.6 |
| A worker and a broker are cut off from the rest | 8.3 | 9.7 | 6.2 |
| A worker's clock is set 5 minutes back, then 5 minutes ahead | 0.5 | 0 | 0.5 |
| The same for the coordinator's clock | 0.8 | 0 | 0.6 |
| A worker's machine is replaced by an empty one | 3.0 | 18.9 | 1.4 |
| All brokers lose power for 5 s, in a second run with `log.flush.interval.messages=1` | 29.9 | 72.9 | 60.0 |

Guarantees 1 to 4 held for 20,435,596 acknowledged inputs and 91,700,045 results, and no statement was lost. Latency
between faults reached 1,973 ms in the first run. **The second run missed guarantee 6** with its sync of each write: the median
was 5.3 s, and the maximum 12.0 s.

## Hot keys

Each figure is one run of the 300 queries of `standard.sql`, with all processes and one broker on a 32-vCPU AMD EPYC VM.
Every run's sample of three queries equaled the reference. It had 31,000 to 2,493,000 rows, unless a table states the count.

### Balance

*Rows computed* are the input rows of frames, tails, windows and result encoders. They exclude readers, combiners and
writers. Cells are the busiest task over the mean, for which the target is 1.5.

```sh
./bullpen bench --rate 500000 --duration 50s --warm-up 30s --workers 4 --threads 50 --worker-heap 12g \
    --execute "0s=ALTER TABLE trades SET ('parallelism' = '200')" \
    --hot-share 0.5 --sample-queries 3 --sample-keys 0.6      # for 8%: --hot-share 0.08 --sample-keys 0.1
```

| tasks | `--threads`, `--worker-heap` | 8% key | 50% key |
| --- | --- | --- | --- |
| 16 | 4, 2g | 1.13 | 1.08 |
| 64 | 16, 5g | 1.16 | 1.10 |
| 200 | 50, 12g | 1.44 | 1.26 |

The first three cells ran at the same
time and overloaded the machine: their p99 latencies were 3 to 14 s, and the run on 64 tasks had one recovery.

### A change of hot symbol

```sh
./bullpen bench --workers 3 --threads 4 --pin-workers --generator-threads 8 --duration 56s --warm-up 22s \
    --hot-interval 12s --sample-queries 3 --sample-keys 0.1
./bullpen bench --workers 4 --threads 4 --worker-heap 3g --rate 500000 --duration 50s --warm-up 30s \
    --hot-interval 11s --hot-share 0.5 --sample-queries 3
```

| feed | measured changes | plan versions in the whole run | worst query's p99 | highest latency |
| --- | --- | --- | --- | --- |
| 8% key, 2,000,000 events/s, 12 tasks | 3 | 9 | 523 ms | 584 ms |
| 50% key, 500,000 events/s, 16 tasks | 2 | 14 | 461 ms | 468 ms |

### A single symbol

```sh
./bullpen bench --preload --symbols 1 --duration 8s --threads 1 --workers 4 --sample-queries 3 --sample-keys 0.5
```

| workers | events/s | worker cores used | busiest task's rows over the mean | rows compared |
| --- | --- | --- | --- | --- |
| 1 | 487,000 | 1.4 | 1.00 | 2 |
| 2 | 679,000 | 3.6 | 1.00 | 15,998,402 |
| 4 | 855,000 | 6.3 | 1.01 | 15,998,402 |

The three clusters ran at the same time, with their logs in memory. They write 5.2 rows per event. A run lasts
19 to 33 s, including each worker's compilation, and scaling is far from linear. An earlier run on one worker reached 609,000.

## Flink

```sh
scripts/compare-flink workloads/basic.sql 40000000 --timeout 80s
taskset --cpu-list 16-31 scripts/compare-flink workloads/standard.sql 20000000 --parallelism 8 --heap 40g \
    --timeout 240s --sink-parallelism 1 --checkpoint-interval 60s
DURATION=100s taskset --cpu-list 0-15 scripts/measure-targets scaling-4      # Bullpen
```

The last two of these commands ran once, side by side, on one VM with 32 AMD EPYC vCPUs and 128 GiB. Each engine ran `standard.sql` with
exactly-once sinks, and had its own broker with the log in memory. The second half of each run excludes its start-up.

| | Flink | Bullpen | ratio |
| --- | --- | --- | --- |
| events | 6.1 million in 240 s, with 3 checkpoints | 200 million in 70 s | |
| cores used | 12.2 | 3.9 | |
| result rows per event | 2.6 in the second half | 2.7 | |
| events per CPU-second, whole run | 2,092 | 736,000 | 350 |
| the same in the second half | 1,780 | 802,000 | **450** |

Flink's whole run looks better because it counts the events that fill its buffers. The ratio holds for these queries, which share most of their
work in Bullpen. Flink was not measured on the [mixes](#mixes). On the three queries of `basic.sql`,
[release 0.1.0](first-release-measurements.md#flink) had 43 to 58 times Flink's efficiency, start-up included.

## Nexmark

The target is five times Flink's events per CPU-second on each query. **Only q11 meets it.** One query alone shares no work, and Bullpen
interns every string that it reads, which gains nothing on Nexmark's random text.

| query | million records read | Bullpen | Flink 2.2 | ratio |
| --- | --- | --- | --- | --- |
| q0 | 27.6 | 502,000 | 275,000 | 1.8 |
| q1 | 27.6 | 509,000 | 272,000 | 1.9 |
| q2 | 27.6 | 1,541,000 | 845,000 | 1.8 |
| q3 | 9 | 321,000 | 235,000 | 1.4 |
| q5 | 16.6 | 783,000 | 226,000 | 3.5 |
| q7 | 6.9 | 130,000 | 50,000 | 2.6 |
| q8 | 9 | 289,000 | 137,000 | 2.1 |
| q10 | 27.6 | 482,000 | 251,000 | 1.9 |
| q11 | 27.6 | 1,313,000 | 241,000 | 5.4 |
| q12 | 27.6 | 1,729,000 | 583,000 | 3.0 |
| q13 | 27.6 | 1,175,000 | 373,000 | 3.1 |
| q14 | 27.6 | 509,000 | 375,000 | 1.4 |
| q20 | 7.4 | 261,000 | 115,000 | 2.3 |
| q21 | 27.6 | 632,000 | 200,000 | 3.2 |
| q22 | 27.6 | 677,000 | 228,000 | 3.0 |

- This is **one run** of `scripts/compare-nexmark` on a VM with 32 AMD EPYC vCPUs. Eight queries ran at once, each on four cores with its own broker, whose log was in memory.
  The load of the others varied, and in another run Flink's figures were 0.65 to 1.25 times these.
- Both engines ran the same SQL with two tasks and 6 GB of heap. They read the same Avro topics of 8 partitions, with 150,000 events per second of event time, and wrote Avro exactly once.
- A figure is the records read per CPU-second in the second half of a run, of the worker and coordinator or of [Flink's process](../docs/comparisons.md#apache-flink).
  Bullpen's runs took 11 to 35 s. Flink was stopped after 40 s on q0, q1, q10, q21 and q22.
- Bullpen's output equalled the reference: for a sample of the keys of q3, q8, q11, q12 and q20, and for all rows of the others. On q2, q5, q7, q13 and q14, Flink wrote as many rows.
- Bullpen writes a query without a result key to one partition, in event order. Flink writes its rows unordered, without an exchange.

## `auto` against forced strategies

`scripts/compare-strategies` runs each query of `workloads/basic.sql` alone over a preloaded log, on 2 workers with 2 tasks
each. Cells are millions of events per second, and per CPU-second of the workers
and the coordinator. Each is the median of three alternating runs after an untimed one, or one run where marked *.

| layout | query | `auto` | `key` | `two-phase` | `time` | `single` | `auto` / best rate |
| --- | --- | --- | --- | --- | --- | --- | --- |
| scattered | moving average | 7.28/1.98 key | 7.45/1.76 | | 2.90/0.76* | 5.77/2.08 | 98% |
| | bars | 10.92/3.40 two-phase | 10.17/3.07 | 10.89/3.55 | | 8.26/3.25 | 100% |
| | VWAP | 11.87/3.99 two-phase | 10.51/3.36 | 12.23/4.02 | | 10.00/3.51 | 97% |
| keyed | moving average | 5.81/1.43 key | 5.78/1.41 | | 2.95/0.71* | 4.40/1.61 | 100% |
| | bars | 11.36/3.91 key | 10.31/3.66 | 9.91/3.52 | | 8.31/2.89 | 110% |
| | VWAP | 12.01/4.34 two-phase | 10.64/3.41 | 11.66/4.17 | | 10.57/3.51 | 103% |
| by-venue | moving average | 6.48/1.45 key | 6.60/1.76 | | 3.14/0.73* | 4.31/1.70* | 98% |
| | bars | 9.92/2.92 two-phase | 9.53/2.81 | 10.02/3.06 | | 7.79/2.89 | 99% |
| | VWAP | 12.31/4.18 two-phase | 11.28/3.64 | 12.81/4.45 | | 11.04/3.74 | 96% |

The figures predate release 0.1.0. The log has 80 million events. `keyed` and `by-venue` ran on 10 vCPUs each of an AMD EPYC VM, with the
broker's log in memory (`BULLPEN_JAVA_OPTIONS=-Djava.io.tmpdir=/dev/shm`). `scattered` ran on another one with 8
vCPUs, with `--worker-heap 3g`. A run lasts 4 to 28 s, including the start of its dataflow. Runs of one plan differ by up to
30%, so the table does not separate `key` from `two-phase` for bars.

In each row, a checksum of all output, in the order of each key, was equal for every strategy, and a sample of `auto` equaled
the reference.

## Speed of `CREATE` and `DROP`

```sh
scripts/size-benchmark --workers 4 --threads 5 --worker-heap 12g --pin-workers
```

This runs 1,000 queries over a skewed feed of 1,500,000 symbols. Once a million of them have traded, it measures for 22 s,
during which it creates eight queries and drops four. These runs were on a 32-core AMD EPYC virtual machine, with one
broker that does not sync:

| Trades/s | Keys at the first statement | Results/s | Slowest `CREATE` | Slowest `DROP` | Worst query's p99 | Rows verified |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 500,000 | 1,110,331 | 5.7 million | 487 ms | 70 ms | 1,010 ms | 706,408 |
| 500,000 | 1,118,586 | 5.6 million | 709 ms | 134 ms | 2,529 ms | 376,169 |
| 250,000 (`RATE=250000`) | 1,089,043 | 3.1 million | 515 ms | 20 ms | 1,082 ms | 501,550 |

The targets are 1 s for a statement and 2 s for the other queries. The second run missed the latter; its virtual CPUs
waited 266 s in all for the host, against 7 s in the first. The verified rows are 2% of the keys of about 20 random queries
and of the four new ones that remain. With 12 threads, no `--pin-workers` and an earlier build, the worst p99 was 9.7 s.

A statement waits for a new topic and a catalog transaction. Up to 100 consecutive statements of
[one request](../docs/statements.md) share those waits and one start time. Such a script is then limited by CPU time, mostly the
broker's and that of the coordinator's JIT compiler: the 300 queries of `standard.sql` took 24 to 30 s on a cluster that had just
started, with all nodes on two shared cores.

## Merged queries

After 300 separate merges, the operators of `standard.sql` take 25% more CPU time and 1.8 times the state; two mixes took the same time and up to 1.2 times the state.

## Formats

`scripts/format-costs` prints the thread CPU time to decode one trade of seven columns, and to encode one result row of
four columns with its key. It takes the minimum and the median of 31 passes over 262,144 trades with 40,000 symbols.
`JSON 1` has each trade in a ROW, and `JSON 4` has four in an ARRAY. The Protobuf trade has its price as a string and its
time as a `google.protobuf.Timestamp`.

These are the medians of one run on a shared Intel Emerald Rapids VM. The target is 1.3 times the cost of plain Avro or JSON. Protobuf is
cheaper than JSON, but **misses that target against Avro**.

| case | decoding, ns | encoding, ns | relative to |
| --- | --- | --- | --- |
| `AVRO` | 61 | 32 | |
| `AVRO_CONFLUENT` | 66 | 39 | Avro: 1.08, 1.21 |
| `PROTOBUF` | 105 | 55 | Avro: **1.71, 1.70** |
| `PROTOBUF_CONFLUENT` | 114 | 59 | Avro: **1.87, 1.81** |
| `JSON` | 149 | 69 | |
| `JSON 1` | 137 | | JSON: 0.92 |
| `JSON 4` | 174 | | JSON: 1.17 |

## SQL constructs

`scripts/sql-costs [text]` runs one query per construct through the planner and the operators of a single task, and
prints its thread CPU time in nanoseconds per input row. `text` selects constructs by name.

The input has 100 equally frequent symbols and 10,000 rows per second of event time. Each figure is the better of two
runs. It includes drawing the rows, the exchange and encoding the results as Avro, and excludes Kafka and checkpoints.
The first line, which selects one column, is the baseline for constructs with one result per row.

| | short or small | long or large |
| --- | --- | --- |
| input | 102,400 rows | 2,048,000 rows, which fill a long frame twice |
| `ROWS`, `LAG` | 10 rows | 10,000 rows |
| `RANGE` | 0.1 s | 100 s |
| windows, with a slide or step of 1 s | 2 s | 100 s |
| `OVER` on 0.1 s windows | 10 rows | 1,000 rows |
| `IN` | 10 values | 5,000 values |
| `LATEST`, where every row changes a key | 10,000 keys, or a horizon of 1 s | 1,000,000 keys, or 100 s |

These figures are from an Intel Emerald Rapids virtual machine with other work on it, so differences below a factor of about
1.7 are within the noise.

| construct | short, small | short, large | long, small | long, large |
| --- | ---: | ---: | ---: | ---: |
| `price` | 58 | 58 |
| `price * quantity / 3` | 63 | 63 |
| `CASE WHEN quantity BETWEEN 5 AND 500 THEN price END` | 67 | 69 |
| `COALESCE(NULLIF(quantity, 7), 0)` | 74 | 66 |
| `CAST(price AS VARCHAR)` | 178 | 221 |
| `symbol LIKE '%1_'` | 49 | 46 |
| `LOWER(CONCAT(symbol, venue))` | 213 | 212 |
| `ROUND(LN(price), 2)` | 93 | 67 |
| `EXTRACT(MONTH FROM trade_time)` | 60 | 71 |
| `LEFT JOIN` | 61 | 52 |
| `IN` | 51 | 49 | 71 | 68 |
| `EMA` | 74 | 72 |
| `UNBOUNDED: AVG(price)` | 91 | 87 |
| `LAG` | 69 | 66 | 78 | 73 |
| `ROWS: AVG(price)` | 64 | 64 | 70 | 73 |
| `ROWS: SUM(CAST(price AS DOUBLE))` | 74 | 69 | 74 | 82 |
| `ROWS: MAX(price)` | 69 | 65 | 72 | 69 |
| `ROWS: MIN(trade_id)` | 72 | 69 | 104 | 140 |
| `ROWS: FIRST_VALUE(price)` | 65 | 59 | 85 | 75 |
| `ROWS: STDDEV(price)` | 244 | 239 | 189 | 259 |
| `ROWS: CORR(price, quantity)` | 707 | 562 | 441 | 709 |
| `ROWS: ARG_MAX(trade_id, price)` | 165 | 130 | 115 | 169 |
| `ROWS: MEDIAN(price)` | 253 | 256 | 654 | 2,257 |
| `ROWS: COUNT(DISTINCT price)` | 150 | 145 | 164 | 376 |
| `ROWS: SUM(quantity) FILTER (WHERE side = 'S0')` | 71 | 68 | 80 | 85 |
| `RANGE: AVG(price)` | 114 | 115 | 101 | 132 |
| `RANGE: SUM(CAST(price AS DOUBLE))` | 96 | 101 | 159 | 122 |
| `RANGE: MAX(price)` | 143 | 104 | 115 | 111 |
| `RANGE: MIN(trade_id)` | 177 | 168 | 117 | 153 |
| `RANGE: FIRST_VALUE(price)` | 106 | 76 | 126 | 120 |
| `RANGE: STDDEV(price)` | 397 | 334 | 311 | 315 |
| `RANGE: CORR(price, quantity)` | 586 | 625 | 409 | 613 |
| `RANGE: ARG_MAX(trade_id, price)` | 143 | 138 | 196 | 209 |
| `RANGE: MEDIAN(price)` | 293 | 294 | 726 | 2,259 |
| `RANGE: COUNT(DISTINCT price)` | 161 | 184 | 188 | 423 |
| `RANGE: SUM(quantity) FILTER (WHERE side = 'S0')` | 89 | 86 | 101 | 106 |
| `TUMBLE: AVG(price)` | 33 | 34 | 17 | 15 |
| `TUMBLE: SUM(CAST(price AS DOUBLE))` | 30 | 24 | 18 | 15 |
| `TUMBLE: MAX(price)` | 21 | 19 | 14 | 11 |
| `TUMBLE: MIN(trade_id)` | 21 | 18 | 17 | 13 |
| `TUMBLE: FIRST_VALUE(price)` | 25 | 22 | 18 | 16 |
| `TUMBLE: STDDEV(price)` | 41 | 39 | 30 | 28 |
| `TUMBLE: CORR(price, quantity)` | 59 | 60 | 49 | 46 |
| `TUMBLE: ARG_MAX(trade_id, price)` | 32 | 31 | 25 | 23 |
| `TUMBLE: MEDIAN(price)` | 63 | 64 | 64 | 84 |
| `TUMBLE: COUNT(DISTINCT price)` | 161 | 146 | 77 | 67 |
| `TUMBLE: SUM(quantity) FILTER (WHERE side = 'S0')` | 36 | 30 | 28 | 25 |
| `HOP: AVG(price)` | 39 | 42 | 35 | 32 |
| `HOP: SUM(CAST(price AS DOUBLE))` | 32 | 31 | 35 | 32 |
| `HOP: MAX(price)` | 26 | 22 | 26 | 23 |
| `HOP: MIN(trade_id)` | 25 | 22 | 27 | 24 |
| `HOP: FIRST_VALUE(price)` | 28 | 25 | 30 | 26 |
| `HOP: STDDEV(price)` | 52 | 51 | 56 | 59 |
| `HOP: CORR(price, quantity)` | 78 | 76 | 83 | 95 |
| `HOP: ARG_MAX(trade_id, price)` | 38 | 36 | 40 | 44 |
| `HOP: MEDIAN(price)` | 104 | 106 | 500 | 2,977 |
| `HOP: COUNT(DISTINCT price)` | 341 | 245 | 252 | 337 |
| `HOP: SUM(quantity) FILTER (WHERE side = 'S0')` | 37 | 30 | 36 | 31 |
| `CUMULATE: AVG(price)` | 41 | 40 | 36 | 32 |
| `CUMULATE: SUM(CAST(price AS DOUBLE))` | 34 | 30 | 34 | 29 |
| `CUMULATE: MAX(price)` | 26 | 27 | 27 | 22 |
| `CUMULATE: MIN(trade_id)` | 28 | 25 | 30 | 27 |
| `CUMULATE: FIRST_VALUE(price)` | 31 | 26 | 29 | 25 |
| `CUMULATE: STDDEV(price)` | 49 | 60 | 55 | 51 |
| `CUMULATE: CORR(price, quantity)` | 79 | 78 | 74 | 73 |
| `CUMULATE: ARG_MAX(trade_id, price)` | 36 | 34 | 37 | 34 |
| `CUMULATE: MEDIAN(price)` | 87 | 87 | 229 | 323 |
| `CUMULATE: COUNT(DISTINCT price)` | 233 | 220 | 267 | 287 |
| `CUMULATE: SUM(quantity) FILTER (WHERE side = 'S0')` | 37 | 30 | 36 | 32 |
| `top-N of HOP` | 41 | 44 | 38 | 34 |
| `OVER on TUMBLE` | 83 | 64 | 63 | 64 |
| `EMIT CHANGES: AVG(price)` | 63 | 69 |
| `EMIT CHANGES: SUM(CAST(price AS DOUBLE))` | 56 | 55 |
| `EMIT CHANGES: MAX(price)` | 46 | 40 |
| `EMIT CHANGES: MIN(trade_id)` | 41 | 38 |
| `EMIT CHANGES: FIRST_VALUE(price)` | 45 | 40 |
| `EMIT CHANGES: STDDEV(price)` | 82 | 80 |
| `EMIT CHANGES: CORR(price, quantity)` | 126 | 125 |
| `EMIT CHANGES: ARG_MAX(trade_id, price)` | 71 | 68 |
| `EMIT CHANGES: MEDIAN(price)` | 840 | 1754 |
| `EMIT CHANGES: COUNT(DISTINCT price)` | 214 | 193 |
| `EMIT CHANGES: APPROX_COUNT_DISTINCT(trade_id)` | 224 | 206 |
| `EMIT CHANGES: APPROX_PERCENTILE(trade_id, 0.9)` | 195 | 89 |
| `EMIT CHANGES: SUM(quantity) FILTER (WHERE side = 'S0')` | 65 | 61 |
| `LATEST: AVG(price)` | 618 | 605 | 813 | 955 |
| `LATEST: SUM(CAST(price AS DOUBLE))` | 618 | 627 | 888 | 979 |
| `LATEST: MAX(price)` | 958 | 788 | 1535 | 2102 |
| `LATEST: MIN(trade_id)` | 943 | 810 | 1271 | 1453 |
| `LATEST: FIRST_VALUE(price)` | 1061 | 953 | 886 | 1435 |
| `LATEST: MEDIAN(price)` | 1146 | 1133 | 1666 | 2131 |
| `LATEST with a horizon` | 1230 | 1199 | 1070 | 1676 |

No cost is proportional to the frame or window. The largest increase is that of `MEDIAN`: 8.8 times for a frame 1,000 times as long,
and 28 times for a `HOP` window 50 times as long, whose values are in a tree instead of sorted arrays.

The rows of `EMIT CHANGES` and `LATEST` are from a later run on a busier machine, and omit some aggregates under `LATEST`. The `MEDIAN` of `EMIT CHANGES` keeps all of its
input in a tree, and costs twice as much after 20 times as many rows.

## Changing results

`workloads/changes/generate.py DIRECTORY` writes the queries, for `bullpen bench --workload DIRECTORY/quotes` or `DIRECTORY/trades`. Each figure is one run with one worker
and 40,000 symbols. The target is 2 s on 4 cores.

| Query | Target rate | Measured |
| --- | --- | --- |
| `best_quotes`: 16 venues, every 0.1 s | 2M quotes/s | 2.0M quotes/s for 60 s on 2.1 of 4 cores of an idle machine, with a p99 of 0.67 s |
| `revised_bars`, every second | 200,000 trades/s with a full horizon of 15 minutes | **Not run at that size.** With a horizon of 1 minute, on 3 busy cores shared with the broker and the feed, it held that rate for 100 s: at most 2.9 s during the start, and 1.3 s from 26 s on. With 15 minutes, 18,000 trades/s had a p99 of 0.18 s. |
| `fund_values`: 1,000 funds of 500 holdings, every second | 2M trades/s | 2.0M trades/s for 28 s on 4 cores: 1.2 s at the start, and then at most 0.27 s. In two runs on busier cores, the feed fell behind, and results were up to 11 s late. |

The reference did not finish verifying the runs of `fund_values`, or that of the bars at 200,000 trades/s, in the time allowed. A revisable trade takes 190 bytes in
`revised_bars`, so the full horizon needs 34 GB of memory and disk.

## Indexes and subscribers

The server has 4 cores of an AMD EPYC virtual machine, and the clients 4 others, over loopback. One query computes one-second bars from 200,000 trades/s,
which update the index; PostgreSQL's table does not change. No other query runs.

`scripts/measure-serving lookups KEY_COUNT` runs `pgbench -M prepared` with 32 clients, after a warm-up. These are the median and range of nine runs of 6 to 8 s:

| Keys | Server | Lookups/s | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| 40,000 | Bullpen | 197,000 (170,000 to 221,000) | 0.4 to 0.7 ms | 3.0 to 5.2 ms |
| | PostgreSQL 18.6 | 75,000 (71,000 to 81,000) | 1.0 to 1.2 ms | 1.4 to 1.9 ms |
| 1.5 million | Bullpen | 173,000 (135,000 to 206,000) | 0.4 to 3.5 ms | 4.4 to 8.6 ms |
| | PostgreSQL 18.6 | 73,000 (62,000 to 77,000) | 1.1 to 1.3 ms | 1.7 to 2.1 ms |

With `scripts/measure-serving subscribers 10000`, each subscriber reads the bars of ten of 40,000 symbols. In three runs of 15 to 20 s on a busy machine, a row arrived a median of 82 to 94 ms
after a Kafka consumer saw it, with a p99 of 169 to 208 ms. All bars of a second commit together, so this is the time that 4 cores take to write to 10,000 sockets.

Beside the 300 standard queries at 2,000,000 trades/s, three runs gave 72,000 to 190,000 lookups/s on 40,000 keys, with a p99 of 0.5 to 3.5 ms.
The latency of those queries was not recorded.

## Reference tables

With the whole cluster on 8 cores of a shared machine and 100,000 events/s, a `COPY` of 2 million rows took 11 s. That table then took about 400, 700, 1,000
and 1,500 single-row changes per second from 4, 8, 16 and 32 clients, with results at most 1.1 s behind.

## The generator

`GeneratorBenchmark`, in the module's test sources, creates and encodes 20 million trades and discards them, so it
excludes compression and the network. These are single runs on a shared 8-core AMD EPYC machine at a load
average of 12.

| arguments: format, layout, symbols, threads, rate | trades per second | CPU per trade |
| --- | --- | --- |
| `AVRO scattered 40000 1 2000000` | 3.0 million | 336 ns |
| `JSON scattered 40000 1 2000000` | 2.6 million | 393 ns |
| `AVRO scattered 1000000 1 2000000` | 2.5 million | 402 ns |
| `AVRO scattered 40000 4 10000000` | 8.8 million | 385 ns |

## The verifier

The reference uses boxed values, and is far slower than the engine. These times were taken on a shared 8-core
machine, for 40 window queries of `standard.sql` after `generate --preload --rate 100000 --duration 10s`:

| command | heap | rows compared | elapsed | user CPU |
| --- | --- | --- | --- | --- |
| `verify` | 800 MB | 570,030 | 13 s | 33 s |
| `verify` | 250 MB | 570,030 | 34 s | 98 s |
| `verify --sample-queries 10 --sample-keys 0.01`, while the engine was still computing | 400 MB | 302 | 11 s | 15 s |

On a 32-vCPU AMD EPYC VM, 0.002 of the keys of `standard.sql`, without the most frequent ones, took 7 and 10 s for 110 million Avro events,
and 14 s for 250 million. Those samples had 732,000 to 960,000 rows, nearly all of moving averages; a VWAP contributes one row
per sampled key and window. One query runs on one thread, at 1 to 3 µs per sampled source row, and a sample with
the 8% symbol took 54 s for 300 million events. The hot key's results are compared as they are computed, and are not retained.

## Simulation

| Commit | Seeds | Failed | Faults | Plan changes | Compared rows |
| --- | --- | ---: | ---: | ---: | ---: |
| `b542309e` | **100,000**, from -50,000 | 12 | 549,596 | 336,481 | 61,754,737 |
| `24287ac5`, which fixes those | **72,485**, drawn at random from the next 50,000 on either side | 0 | 399,015 | 245,182 | 45,160,376 |

Of the 12 failures, five were punctual rows that a new query treated as late, two were a query version in a removed dataflow, four were statements that
took too long, and one was a false report of the scenario. The [journal](simulation.md#standbys-groups-and-several-streams) has the causes.
The counts omit the faults aimed at standbys and result topics.

1,000 seeds take 75 to 270 s on 8 cores, depending on the virtual machine.

The summary counts the seeds that reach a feature, here among the 100,000:

| Feature | Seeds |
| --- | ---: |
| Suspension | 82% |
| Split keys | 76% |
| Merge of a catch-up dataflow | 71% |
| Takeover by a standby | 56% |
| Arrival bound for a fast clock | 51% |
| Truncated catalog topic | 49% |
| Recovery from a checkpoint with index files | 46% |
| Resumption from saved state | 43% |
| Strategy switch | 42% |
| Takeover that rescales | 41% |
| Drop of a dataflow's last query | 33% |
| Merge with several streams | 23% |
| New version in the operators of the old one | 22% |
| Resumption after a failure | 22% |
| Idle partition behind active ones | 22% |
| Recovery of expired source records | 21% |
| Side-output pass | 20% |
| Replacement that rebuilds its state | 16% |
| Several query groups | 12% |
| Suspension for a worker's total state | 11% |

## Regressions against 0.3.0

These were measured on builds of 0.4.0 before its last tuning.

- A single short `ROWS` frame takes up to 1.8 times the CPU time until it is warm, and the smallest joins up to 1.5 times. `HOP` and `CUMULATE` over few keys take up to 20 ns more per row.
- Checkpoints upload the whole record of each changed key, so those of joins, sessions, top rows and quiet frames can be several times as large. The default interval grows with them, to at most 60 s, so a recovery with one copy replays more.
- Replicas send up to three times the bytes of a single copy.
- Result batches are 10 to 30% larger. The exchange of a plan with few queries takes about 30% more CPU time on 64 workers.
- With several brokers, the first record of a stream that was silent for seconds can wait 250 ms.

## Figures from the list of known issues

- Results can take over 2 s in healthy operation: [for up to 30 s](#latency-at-a-fixed-rate) when the full rate meets a new cluster, and briefly when another query's operator throws, or a plan changes on busy cores. Start the feed before you need its results, and leave spare cores. ([K38](bugs/K38-latency-between-faults.md), [K40](bugs/K40-default-cluster-latency.md), [K41](bugs/K41-failure-restarts-dataflow.md))
- [Large clusters](../docs/scale.md) have missed 2 s: a p99 above a minute when the full rate met 200 new one-core workers, and 2.7 s on 1,000 nodes or with slow brokers. Three bundled brokers that [sync each write](../docs/kafka.md#bundled-broker), as by default, had a median of 5.3 s. Set `'parallelism'`, and size the brokers. ([K39](bugs/K39-too-few-tasks-on-200-workers.md), [K40](bugs/K40-default-cluster-latency.md))
- After a restart of all nodes, output resumes in about a minute, against 40 s in 0.1.0. Restart nodes one at a time. ([K42](bugs/K42-slower-recovery.md))
- A copy of more than 32 tasks has a standby instead of replicas, so one slow worker in each copy delays results. If both copies of one task are slow, results wait for a third: over 8 s at 2,000,000 events/s. ([design](replicas.md))
- Without a standby, a slow worker delays results by about 4 s, until its tasks have moved. A slow link between just two workers is then not recognized. Provide workers for a standby. ([design](slow-workers.md))
- With one copy, a killed worker's shards replay from the last checkpoint, which delayed results by 5 s with 5 million keys. All shards do if the plan has split keys or time slices, or has changed since then; that took 7.5 s at 2,000,000 events/s. Provide workers for a second copy, or shorten `'checkpoint-interval'`. ([design](shard-map.md))
- On [virtual machines](#separate-machines) at 2,000,000 events/s, results took up to 10 s while one broker or worker lost half of its CPU time, and 7 s with 50 ms added to one broker. A full collection can replace a healthy worker. Use dedicated cores. ([runs](separate-machines.md))
- 10,000 subscribers on four cores get a row up to 0.2 s after its commit. Add a coordinator. ([design](fan-out.md))
