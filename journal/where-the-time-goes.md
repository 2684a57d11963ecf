# Where the time goes

## Problem

The time of a step could be seen only in debug logs that were copied from every node, and Kafka's share of the latency was unknown.

## Design

Each task keeps the times of its last 32 steps, and `SHOW STEPS` fetches them on request. Heartbeats were the alternative, but they reach the leader five times a second from every worker, whether or not anyone looks.
The coordinator reduces each phase to its quantiles, so the result does not grow with the tasks. `bench` polls it, so a remote cluster gives the same table. [The manual](../docs/benchmark.md#figures) defines the figures.

The limit is the mean task's computing in a step, plus the floor: the latency of Kafka's own transactional producer and consumer on the same brokers, during the run.

## At 906abb73

One run each at 2M events/s for 60 s, of which the last 30 and 25 s were measured. The machine had 32 vCPUs of an AMD EPYC and ran nothing else: two pinned workers, three brokers with three replicas in memory, and the clients.
A sample of each run equals the reference.

```sh
./bullpen bench --rate 2000000 --brokers 3 --pin-workers --workers 2 --threads 4 --worker-heap 10g --duration 60s --warm-up 30s
```

| | main job | mix 42864 |
| --- | --- | --- |
| tasks | 8 | 16 |
| commit latency: median; p99; worst query's p99, ms | 510; 806; 880 | 768; 1,367; 1,582 |
| floor: median (p99), ms | 139 (330) | 141 (620) |
| step due until announced: median (p99), ms | 98 (172) | 133 (507) |
| announced until committed: median (p99), ms | **247** (583) | **483** (1,002) |
| limit of that, ms | **189** | **275** |
| until 90% have committed: computing; waiting for other tasks; waiting for the commit | 19%; 16%; 65% | 28%; 20%; 52% |
| cores: tasks; tasks blocked; transport; Kafka client; JVM | 2.47; 0.35; 0.14; 0.28; 0.14 | 9.57; 0.72; 0.21; 0.39; 0.20 |
| broker cores | 5.8 | 5.7 |
| tails from the median task to the last, per step, ms | 61 | 150 |
| their causes: Kafka; slower rows; late start; more rows | 40%; 30%; 29%; 2% | 46%; 26%; 23%; 5% |

These are the median step's milliseconds after its announcement, when half, 90% and all tasks had finished. The mean and the longest computing time follow in parentheses.

| phase | main job | mix 42864 |
| --- | --- | --- |
| stage 0 | 5, 10, 10 (4, 5) | 11, 18, 24 (7, 10) |
| stage 1 | 31, 39, 39 (19, 25) | 114, 137, 145 (76, 106) |
| stage 2 | 42, 44, 44 (0, 0) | 152, 157, 160 (0, 1) |
| stage 3 | 71, 82, 82 (26, 34) | 197, 208, 211 (40, 54) |
| output | 85, 90, 90 | 213, 215, 218 |
| commit | 231, 247, 247 | 421, 470, 483 |

**On one machine, a step mostly waits for its commit.** That includes the commit interval, which is deliberate, but Kafka's own clients need 140 ms on these brokers too. The stages take 1.7 to 1.8 times their mean computing.
Their tails are not skew: the last task had more rows in 2 to 5% of that time.

## At 603dbb59, after tiles, kernels and the state store

One run of the main job at 2M events/s, measured for 25 s after 30 s, on 32 idle vCPUs of an Intel Emerald Rapids: one pinned worker with four threads, and three brokers in memory. A sample equals the reference.

| | main job |
| --- | --- |
| commit latency: median; p99; worst query's p99, ms | 470; 1,417; 1,528 |
| floor: median (p99), ms | 122 (1,036) |
| announced until committed: median (p99); limit, ms | **248** (1,098); **184** |
| until 90% have committed: computing; waiting for other tasks; waiting for the commit | 22%; 10%; 68% |
| half, 90% and all tasks have finished stage 1; the commit, ms | 62, 79, 79; 211, 248, 248 |
| causes of the tails: Kafka; late start; more rows; slower rows | 49%; 21%; 17%; 13% |
| cores: tasks; compression; Kafka client; brokers | 1.49; 0.45; 0.21; 4.49 |

All results above 1 s were in the last three seconds. The stock client had a peak of 1 s too, so the brokers are the likely cause.

### Efficiency against 2c594c4d

Three alternating runs of 2c594c4d and bd1b7dac on 32 vCPUs of an AMD EPYC, with `bench --preload --pin-workers`. The main job (100M events, 4 threads) and mix 42864 (80M events, 8 threads) ran side by side on separate cores.
A sample of two queries equalled the reference in each. The figures are thousands of events per CPU-second in the second half, so the mix's longest windows had not filled.

| | 2c594c4d | bd1b7dac | worst over worst | target |
| --- | --- | --- | --- | --- |
| main job | 868, 806, 845 | 915, 874, 929 | **1.09** | 1.5 |
| mix 42864 | 213, 229, 233 | 293, 327, 334 | **1.38** | 2.5 |
| the mix's longest pause for a checkpoint, ms | 208, 331, 252 | 325, 378, 494 | | 10 |

Over the whole run, with its warm-up, the main job gained nothing: 707 to 747 against 725 to 728. The mix's report counted 16 tasks instead of 8, and its pauses were longer; neither was examined.

What stands in the way: [`OVER` is 42% of the mix's operators](tiles.md#what-is-left), because each operator still visits each key, and [a task is still one thread](work-items.md).
Input and output, nearly half of the main job, are unchanged.

### The five-minute high

At 2M events/s for 400 s, on eight cores, the state reached 174 MB and the delay was at most 1.2 s from second 10 on, in one unverified run. 2c594c4d began to page after 70 s, at 3 GB.
The sample at second 5 had a delay of 66 s, probably because `'latest'` begins `'max-future-skew'` in the past.

## At 46bc8fe3, after the changes to input and output

These ran on 32 idle vCPUs of an AMD EPYC, with one pinned worker, one broker in memory, and one verified query. The first table has alternating runs of
`bench --preload --duration 45s --threads 4 --worker-heap 12g`, in thousands of events per CPU-second. The first run of 2c594c4d did not end within its timeout of 100 s.

| | 2c594c4d | 46bc8fe3 | worst over worst | median over median | target |
| --- | --- | --- | --- | --- | --- |
| second half | 1,105, 1,004 | 1,180, 1,166, 1,194 | **1.16** | 1.12 | 1.5 |
| whole run, with its warm-up | 847, 795 | 836, 812, 847 | 1.02 | 1.02 | |

- **One task is not the limit.** With 20 threads and 140M events, the second half ran at 10.0M events/s and about 25M rows/s, in one run. The protocol thread used 0.05 cores, the Kafka client 0.59 and the broker 2.8.
  That run counted two generations, for a reason that was not examined.
- **Two cores do not hold 2M events/s.** A paced run was 7 to 17 million events behind throughout its minute. The host made its vCPUs wait 24 s in all. On the shared Emerald Rapids VM, two cores reached 1.9M events/s.

What stands in the way, from a profile of 00b86271 on two cores of that VM, in ns per event of about 1,000:

| `OVER` | windows | exchanges and expressions | [input and output](record-path-speed.md#each-phase-against-its-limit) | checkpoints, with their compression | JIT, collections and the rest |
| --- | --- | --- | --- | --- | --- |
| 277 | 117 | 129 | 345 | 37 | 96 |

At eecf6710, `OVER` had 153, checkpoints 2, and input and output 547. So three quarters of what input and output gained has gone to frames that keep their rows in pages. The target needs about 780.

## At e5b68385, with one task per worker and all state in pages

The method is that of the previous comparison: three alternating runs on 32 vCPUs of an AMD EPYC, preloaded, in thousands of events per CPU-second in the second half. Every sample equalled the reference.

| | 2c594c4d | e5b68385 | ratio of each pair | target |
| --- | --- | --- | --- | --- |
| main job, 4 threads | 804, 964, 966 | 1,181, 1,022, 1,195 | 1.47, **1.06**, 1.24 | 1.5 |
| mix 42864, 8 threads | 236, 286, 274 | 369, 405, 390 | 1.57, **1.42**, 1.42 | 2.5 |
| the mix's events per second, millions | 1.70, 2.05, 1.96 | 2.93, 3.21, 3.10 | | |
| a checkpoint of the main job; of the mix, MB | 57 to 59; 256 to 305 | 125 to 137; 382 to 419 | | |
| the longest pause for one, in either, ms | 316 | 208 | | 10 |

The host delayed the first run of 2c594c4d. One run of the mix reported two generations, which was not examined.

So the pool and the store made state scale, but barely moved efficiency. What stands in the way:

- [`OVER` on the store](frame-groups.md) became slower, which cancelled most of what [decoding and compression](column-scans.md) gained. It is the largest cost of both workloads.
- [Sixteen threads](work-items.md) reached 58% of eight times the rate of two, with a full heap. The larger heap has not been measured there.
- Checkpoints upload whole changed records. [On separate machines](separate-machines.md), which has the table of phases, they load the brokers for which every step waits.

With one of four workers at a tenth of its speed, at 1M events/s, the delay peaked at 1.76, 2.77 and 1.87 s at e5b68385, and at 1.31, 1.84 and 1.41 s at 9ea5656a. No change between them concerns that case, and the output was not verified.
