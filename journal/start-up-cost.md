# CPU time of a cold start

## Problem

On 60 million preloaded events, the main job reached 479,000 events per CPU-second, and 670,000 in the second half. In a
profile of that run, C2 had 19% of the worker's samples, C1 3%, and planning and building the four graphs 1.4%. The coordinator
had 11% of all CPU time, and half of that was its own JIT compiler. So I expected the compiler to be the large, cheap gain.

The worker's compilation log showed no single cause. C2 compiled 2,056 methods, the longest in 0.9 s. On-stack replacements took 13% of its
time, and there were only 195 deoptimizations, at most five for one method. Kafka's client, Jackson and the JDK took about a quarter.

## Method

Five clusters ran at once on a VM with 32 AMD EPYC vCPUs, each worker pinned to four cores, with one seed. The figures are CPU-seconds from
`/proc`, from the end of `CREATE QUERY` to the last commit. These runs **skipped the verification**. The default varied
between 88 and 107 s from round to round, so a variant is divided by the default of its own round. Treat 4% as noise.

## The coordinator

| options | while the queries run | start and creation of 300 queries |
| --- | --- | --- |
| default, before `SHOW QUERIES` computed each dataflow's state only once | 9.6, 11.8 | 25.1, 25.4 |
| default | 9.8, 11.0 in those rounds; 9.4, 8.6 | 25.4 to 28.6 |
| C2 thresholds times 20 (kept) | 8.5, 6.6, 7.2, 8.6 | 15.4 to 17.3 |
| C2 thresholds times 70 to 100 | 9.5, 7.8, 6.3, 7.5 | 16.0 to 17.5 |
| no C2 | 6.8, 5.5, 6.4, 6.3 | 12.0 to 13.3 |

Without C2 it is cheapest, but the coordinator also runs previews, reads results and copies source records, and those loops need C2. The
higher thresholds cost elapsed time where cores are idle: creating the queries took 7.6 to 8.3 s, against 6.4 to 7.4 s.
Twenty later runs with the kept thresholds, in which the workers were 7% slower too, gave 8.1 to 10.0 s and 16.4 to 19.3 s. So the gain is certain only
before the queries run, which efficiency does not count. The serial collector, and excluding libraries from C2, changed nothing.

## The worker

**No option was kept.** What the compiler saves, the tasks lose in profiled code, as [an earlier entry](system-tuning.md) found for other options.
The thresholds are those of C2 for invocations, for invocations plus iterations, and for iterations, in thousands. The defaults are 5, 15 and 40.

| variant | JIT, s | tasks, s | whole worker over the default, per round |
| --- | --- | --- | --- |
| default | 18 to 22 | 63 to 77 | |
| thresholds 60, 60, 60 | 13 to 16 | 78 to 82 | 1.00, 1.00, 1.00, 0.98 |
| thresholds 100, 300, 800 | 8 to 10 | 77 to 81 | 0.94, 1.06 |
| thresholds 500, 1,000, 4,000, after 30 invocations | 5 | 79 to 92 | 1.00, 1.04 |
| no inlining of per-batch methods such as `acceptBatch`, `read` and `grow*` | 19 to 21 | 75 to 80 | 1.04, 1.00, 1.00, 1.00 |
| that with thresholds 60, 60, 60 | 12 to 14 | 77 to 85 | 1.01, 1.02, 0.97, 0.96 |
| that with thresholds 100, 300, 800 | 7 to 8 | 72 to 85 | 0.96, 0.99 |
| thresholds 100, 300, 800, unrolling by at most 4, no partial peeling | 8 to 9 | 82 to 84 | 0.96, 1.12 |
| a directive that keeps Kafka's client, Jackson, Netty, streams and the planner out of C2 | 16 to 17 | 71 | 0.99, 0.95 |
| that with thresholds 60, 60, 60 and less inlining | 12 to 13 | 76 to 85 | 0.99, 1.01, 0.93, 0.97 |
| JDK 25's ahead-of-time cache, with profiles from a run of the same job | 16 | 70 to 72 | 0.97, 0.96 |
| that with thresholds 100, 300, 800 | 8 | 77 | 0.96 |

The cache holds classes and profiles but no machine code, so C2 still compiles everything. Its 3 to 4% is an upper bound, because it was trained on the
measured queries. Each build would need a training run with a broker, and the cache fits only one JDK build. It is worth another try
when a JDK caches compiled code.

## What this means for the target

Twice the efficiency allows about 53 CPU-seconds on this machine. At the speed of the second half, 1,260 to 1,560 ns per event, the
worker alone would take 75 to 94 s. Even with no start-up and no coordinator the target would be missed, so it depends on the cost per event.

## Against the release

One **verified** run of each, side by side with two JSON runs that were also verified. The workers had different neighbors, so this is only an indication.

| commit | worker cores | events | efficiency, thousands | second half | million events/s, second half | rows compared |
| --- | --- | --- | --- | --- | --- | --- |
| 8f81eaf | 4 | 60M | 622 | 770 | 2.47 | 989,475 |
| 8241600 | 4 | 60M | **504** | 644 | 2.29 | 5,712,342 |
| 8241600 | 2 | 50M | 532 | 745 | 1.47 | 4,998,211 |

The work on the mixes has made the main job slower. Removing the engine's own lz4 compressor explains about 4 of the 19 points. A profile on another machine, with two
tasks and a smaller heap, showed no single cause for the rest: `OVER` had 13.4% against 10.1% in the release, checkpoints 2.5% against 0.8%, and garbage collection 5.4% against 1.6%.

## Limits on inlining

The variants above change *when* C2 compiles. Its time is rather in *what*: in one recording, 100 methods had two thirds of it, and many
were per-batch methods with 3,000 to 10,000 inlined bytecodes. These are seconds of profile samples, on 60 million events, with four unverified runs side by side
on Zen 3. Each figure is one round. Those with over 20 s for the default had a busy host.

| variant | JIT, default | JIT, variant | efficiency over the default's | second half |
| --- | --- | --- | --- | --- |
| `InlineSmallCode=600`, `FreqInlineSize=150` | 18.5 | 11.3 | 1.08 | 0.96 |
| that, and libraries and per-batch code kept out of C2 | 18.3; 16.5 | 8.7; 8.3 | 1.09; 1.09 | 1.03; 0.99 |
| `InlineSmallCode=1000` | 21.2 | 17.0 | 1.03 | 0.98 |
| `FreqInlineSize=100` | 21.2 | 13.5 | 1.02 | 0.99 |
| `MaxInlineLevel=3` | 23.1 | 18.0 | 0.89 | 0.84 |
| no tiers | | | 0.98 | 1.01 |
| fewer loop optimizations, no escape analysis | | | 0.98 | 0.95 |
| the first row, with the codecs' per-value methods always inlined (kept) | 34.8; 33.8 | 23.3; 17.5 | 1.06; 1.20 | 1.07; 1.12 |
| the same with JSON | 35.1 | 19.7 | 1.08 | 1.03 |

Without the forced inlining, encoding and decoding lost about 10%. Excluding libraries from C2 adds about 2% to the kept variant, but needs a
directives file with fifty patterns. A coordinator without C2 saves about 35 ns per event, and was rejected again for the reason above.

To reduce the noise, a last round moved each worker to the next four cores twice a second. It gave 483,000 events per CPU-second without the limits, 514,000 with them,
and 533,000 with the methods that the codecs' steps call inlined too (kept). The second halves had 606,000, 615,000 and 628,000.

## Latency of the first seconds

A recording of one start at 500,000 events/s showed no single cause. In the first two seconds, the task threads built their graphs (about 0.3 s before the first step), decoded in the interpreter, and had
about 170 deoptimizations. Many of those were in code that the warm-up had compiled without ever seeing real source rows, rows shared within a worker, or a timed step. One commit took 0.37 s, and a collection 0.08 s.

The warm-up now passes its rows through the table's encoder, Kafka's batch format, the decoder and a reader's buffer, and has those cases. These are the highest commit latencies, in seconds, of alternating
verified runs of `bench --warm-up 0s` with one worker, on a machine that ran other work:

| cores for everything | events/s | before, 35074d27 | after, bf3f8b3c |
| --- | --- | --- | --- |
| 8, of which 3 for the worker | 500,000 | 2.2, 2.3, 1.8 | 1.8, 1.7, 1.9 |
| 3 | 50,000 | 1.7, 3.1, 2.4 | 1.8, 3.8, 1.8 |

The first row suggests 0.3 s, but its ranges overlap, and the second shows nothing.

**The start is not solved.** At f2171e69 and 2M events/s, three verified runs on 32 otherwise idle vCPUs peaked at **2.7, 2.3 and 2.4 s**, and were above 2 s for 6, 2 and 2 seconds. They had two workers of four threads and three brokers.
The brokers used 12 cores before the peak, against 6 when warm, and the generator was up to 0.3 s late. The dataflow had four tasks, where 906abb73 took eight on the same workers. Not tried:

- Build the first graph while the task waits for its first record.
- Warm on the last records of the real topic. That covers every format, registries included, and gives the compiler true distributions. It does not help a new topic.
- Send the warm-up's batches over the links.

## Cold brokers

A timeline of the first steps showed commits of 0.7 to 1 s, against 0.05 s later, while the broker's C2 was busy for 6 s. `LogWarmer` now sends transactions to temporary topics first.
Its first version had one topic and one writer, and the broker discarded that code at the first new producer or partition: it peaked at 2.99 and 1.63 s on 8 cores, against 2.8 to 3.0 s without it.
More connections per broker gained nothing there.

These verified runs are of 2f765573 at 2M events/s, alternating on 32 otherwise idle vCPUs, with three brokers and workers of four threads. The dataflow had all of its threads and no standby.

| | highest commit latency, s | seconds above 2 s | brokers' cores before the peak |
| --- | --- | --- | --- |
| without `LogWarmer` | 4.38, 2.97 | 7, 4 | 12.1, 11.5 |
| with it | 2.36, 1.96; 2.34 with three workers | 3, 0; 3 | 8.9, 7.5 |

The workers still spend about 2 cores on the JVM's own threads in those 12 s, and 60% of a step is its commit. The broker still recompiles its append path, for producers without transactions and large lz4 blocks.

## Rules in release 0.4.0

A new process runs slowly until the JIT compiler has optimized the plan. So every worker, with or without tasks, first runs each shared dataflow's plan on 3 million
synthetic rows and discards the results. For JSON, and for Avro without a writer schema, the rows are first encoded, compressed and decoded,
unless the table has nested, computed or metadata columns or a timestamp unit. It does so again when the number of queries has doubled. That takes one thread 5 to 8 s for `standard.sql`.
With several dataflows, the limit of each falls with the square of its share of the queries that have been warmed.

Meanwhile it sends synthetic messages to its neighbors, which opens the links and warms TLS.

New brokers and Kafka clients are slow for the same reason. For a dataflow of at least 32 queries, each worker with a task also commits and reads about 500 transactions in up to eight
temporary topics, `PREFIX.warm-up.N`, once per process, and then deletes them. It stops at a third of the limit below, or when a quota applies.

Until its tasks have records, a worker that warms up counts as neither slow nor suspected. Tasks do not wait for the warm-up. It ends early once they have 200,000 real records, when half of the memory account is in use, or after
`bullpen worker --warm-up-limit`, by default 60 s. `bullpen cluster start` returns when it has ended.
