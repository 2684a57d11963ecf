# Making the benchmark cases finish

## Problem

Four cases of `scripts/measure-targets` ran into time limits before their reports: `payments` after 147 s, `scaling-2` after
118 s, and `filters` and `keyed` within a minute. Some runs that did finish had compared only a few hundred rows. The engine
was the suspect. Timestamps on the progress lines showed otherwise.

| case | cause |
| --- | --- |
| `payments` | The verifier. One sampled query without a key, or with two keyed operators, makes the reference read every source row. The engine took 28 s for 40 million events, and the verifier 122 s. |
| `filters` | The default sample. Up to 20 million events, 32 cores verified all rows of all 300 queries. The limit is now 5 million. |
| `keyed`, `scaling-2` | No defect. Start-up, preloading, creating the queries and verifying add 40 to 50 s to every case. |

## The verifier

A profile on two cores had 21% of its samples in the comparator of source rows. Every round sorted every partition's buffer
again, whether or not it had new rows. That was a symptom of far too many rounds. A partition was fetched when it had fewer
than 1,024 rows, but at 1,000,000 events/s about 3,000 rows of each partition lie within the allowed lateness and cannot be
released. So only the partition with the lowest watermark qualified, and the scan ran on one thread.

| change | commit |
| --- | --- |
| sort a buffer only after a fetch; fill the windows of one slide in parallel | before 4df28cf, so the 122 s include it; not timed by itself |
| count only rows below the partition's watermark as prefetched; evaluate keys and arguments in parallel | 40498e6: from 3.05 to 1.13 µs per event for 16 queries of `payments` on 32 vCPUs, one run each |

I considered leaving out queries that need every row, or comparing only a prefix of their output. Both would be faster, but
global aggregates would then never be verified at the end of a long run. Neither was built.

The samples with 435 and 1,541 rows had three queries, which is one moving average, and most moving averages have narrow
filters. Long runs now sample one query per two cores.

## What stayed slow

- Creating 300 queries takes about 12 s. [Two earlier attempts](query-lifecycle.md#the-time-to-create-300-queries) traced that to
  one topic creation and one catalog transaction per statement.
- Every generator thread simulates all prices, so threads help less than linearly: 8 wrote 6.4 million events/s including
  start-up, and 16 about 10.7 million.
- `firehose.sql` had 406 MB of state in one of two tasks early in a run, and a worker with a 2.5 GB heap ran out of memory.
  With the default 6 GB for four threads, it was still writing the results of 6 million events after 64 s. The case now has 16 GB;
  `worker-memory.md` has the cause.

## Properties of the virtual machine

**The first write to a page is four times as expensive as later ones.** Sixteen `dd` processes wrote 86 GiB to tmpfs in 30 s and 464
CPU-seconds on a new VM, and then 102 GiB in 9 s and 164 CPU-seconds. Brokers write to new pages all the time, so measurements
now begin by filling and emptying tmpfs once.

**The host's other tenants vary.** During one 220 s run, the vCPUs waited 1,994 s in all for the host, against 0.4 s in a run three
minutes earlier. No figure of that run is used.

## Comparisons that misled

An earlier performance page had figures from runs that shared the VM, each on eight cores, and from short intervals.

| figure | earlier | alone, at 08e7118 | lesson |
| --- | --- | --- | --- |
| tag `baseline`, events per CPU-second | 272,000 to 378,000 for 40 million events | 458,000 to 520,000 for 50 million | The code is the same. Pinning does not isolate runs from each other. |
| Flink on `basic.sql` | 25,381, stopped by its timeout | 35,619 | Likewise, although the parallelism differed too. |
| Flink on `standard.sql` | 1,289 for 1 million events | 1,728 for 2 million | Both the sharing and the shorter feed may have favoured Bullpen. |
| worst p99 on 12 cores | 738 ms over 15 s (5ca0db7) | 358 ms over 60 s | Engine changes and the first write to each page were not separated. |

The length of a preloaded run matters more than most optimizations: the same build gives 730,000 events per CPU-second for 50
million events and 1,115,000 for 304 million. The ten-minute run went from 2.68 cores and 742 ms at aa834cb to 2.13 cores and 594 ms.

## As many worker processes as fit

The question was how many one-thread workers run the main job beside three brokers and the generator on 32 vCPUs and 64 GiB, with
faults at the full rate. `bullpen bench` could not survive the loss of the leading coordinator, because it polls counters over one
SQL connection. Connecting through the standby would not help, since a standby only proxies the socket. The client now reconnects.
The script sends the signals itself, so `bench` needed no new options.

All runs used the engine of e304249. [The measurements](first-release-measurements.md#many-worker-processes-with-faults) has the latency after each fault.

| run | workers | result |
| --- | --- | --- |
| two shared cores, 2,000 events/s | 3 | Timed out on an overloaded machine. The first signal was 70 s late; each began with `cluster status`, which starts a JVM. The script now reads the process IDs beforehand. |
| two shared cores, 500 events/s | 2 | Every fault was injected, and all 54,705 rows of `basic.sql` equalled the reference. |
| VM, 160 s | 16 | **Failed** after 100 s, unverified: two brokers filled the 32 GiB of tmpfs. Until then the p99 peaked at 3.1 s after the burst, 3.7 s after the kill and 3.8 s after the pause. The cold start took 36 s. |
| VM, 135 s | 22 | Equal output, but available memory fell to 788 MiB when the killed nodes restarted. The generator then fell 7.1 s behind, and one event of Kafka's controller took 6.1 s. The cold start took 50 s, and 5 to 7 cores were idle afterwards. |
| VM, 135 s | 16 | Equal output, with at least 7.1 GiB available. The cold start took 17 s, and 8 to 9 cores were idle afterwards. |

I expected the deletion of old results to bound the logs. In the failed run each broker still grew by about 160 MiB/s, because it frees
only whole segments of 64 MiB and the results are spread over some 360 partitions. The later runs had 8 MiB segments, a shorter feed
and a larger tmpfs. A broker then held 6.6 GiB of trades and 8.4 GiB of results after about 115 s.

Memory is the first limit, but CPU is close behind: 22 workers used 12.0 cores and 16 used 8.2, for the same work. Every process compiles
the same code, and the exchange has more and smaller messages; I did not profile which matters more. A 768 MiB heap was the only size tried.

### The efficiency cases on that VM

These ran once each, to see whether they fit in 64 GiB. The VM has Zen 5 processors, and the earlier ones had Zen 3.

| run | events per CPU-second | least available memory | earlier, at 08e7118 |
| --- | --- | --- | --- |
| `scaling-4`, 1,030,947 rows equal | 922,638 | 21 GiB | 1,115,105 |
| `basic`, 997,266 rows equal | 1,754,181 | 39 GiB | 2,070,965 |
| Flink on `basic.sql` | 39,180 | 43 GiB | 35,619 |
| Flink on `standard.sql`, 40 GiB heap | stopped, because memory outside the heap kept growing | 120 MiB | 1,728 |
| the same, 24 GiB heap | 1,328 | 14 GiB | |
| the same, 32 GiB heap | 1,546 | 6 GiB | |

A smaller heap costs Flink efficiency, so a ratio from this VM favours Bullpen on `standard.sql`. Bullpen's own figures are 15 to 17%
lower than before. The commits differ only in the statement parser, `bench-graph` and a constant's name, so the cause is the machine or its load.

## A regression that only the final timing found

At da48c21, all tests and the audit passed, but three `preloaded` runs gave 802,000, 607,000 and 535,000 events per CPU-second, against
560,000, 563,000 and 548,000 for the baseline. `scaling-4` gave 899,000. The three slow runs each had two dataflows. A new dataflow waits 1 s for
more queries, which was enough while each statement was its own transaction. A batch of 100 can take longer, so the later queries read the log
a second time. Since 4f2ae4d, the dataflow also waits for a running `CREATE QUERY`, and four runs of four had one dataflow.

In that repeat, I set the timeout per run too tightly, which stopped the third baseline run.

## The report of `bench` in release 0.4.0

Disk use grows with rate × duration. A paced run of more than three minutes or 250 million events draws its queries at the
start, and deletes the old results of the workload's other queries. A temporary cluster lives in
`java.io.tmpdir`, and the run stops when less than 1 GiB is free there. After a failure, the logs of the nodes are kept
and their directory is printed.

With `--kafka`, a temporary cluster needs a `--prefix` that no cluster has used there.

A running cluster must not have the workload's tables, queries or source topics. The run changes, awaits and verifies only what it has
created, but its CPU and output figures include the cluster's other queries. The run leaves its tables
and queries behind, with a watermark one hour after the feed. If the leading coordinator fails during the feed, the run
tries to reconnect for 30 s and samples no counters meanwhile. CPU figures omit nodes that start or restart during the run.

Run the same command on each host, with its own `--instance` and a `--start` by which the cluster will be ready. Instance 0 creates the tables and queries, writes the history,
measures Kafka's floor and deletes old records. Each instance writes its share of the partitions, times and verifies its share of the queries, and prints a report. The run's worst query is
the worst of those reports, and it is verified only if all of them are.

An instance knows the send times of only its own partitions, which overstates latency by their differences.

On virtual machines, record the `steal` column of `/proc/stat` on each host. Debug logging for `io.bullpen.kafka` shows each write of a transaction, and each broker that took over 150 ms.

| section | figure | meaning |
| --- | --- | --- |
| `throughput` | `second_half_*` | the rate and that efficiency in the second half of the interval, for the events that the feed scheduled between its first and last committed event time |
| | `dataflow_generations` | 1, unless there was a recovery or the queries did not share one dataflow |
| `balance` | `active_workers`, `standby_workers`, `idle_workers` | the workers in each role at the end of the feed |
| | `p99_ms_by_minute` | the commit p99 of each minute after the warm-up. With `--execute AFTER=SQL`, which runs a statement during the feed, it compares settings within one run |
| | `p99_ms_of_alternate_minutes` | the commit p99 of minutes 1, 3, 5 and so on together, then of the other minutes |
| | `peak_1` to `peak_4` | the highest peaks of latency: when, from the start of the feed and in UTC for the nodes' logs; how long above half the peak; and the read rate and CPU use while it built up |
| `cost` | `*_cores` | CPU seconds per second. `consumer_cores` is the thread that reads results, and `generator_cores` the rest of the `bench` process, including a verification beside the feed |
| `checkpoints` | | all that completed, also during the warm-up |
| `correctness` | | what was [compared](../docs/verification.md); the keys of a sample are drawn only after the output is complete, or with `--retention` when the feed starts |

These sections come from `SHOW STEPS` and `SHOW THREADS`, which the run polls every 4 s. A task keeps its last 32 steps, so a backlog's steps are a sample.
Times of different workers are compared by their wall clocks, so synchronize those to a few milliseconds.

| section | figure | meaning |
| --- | --- | --- |
| `latency` | `kafka_floor_*` | the least latency of these brokers under this load. Kafka's own producer commits a record to one partition per broker five times a second, and its consumer reads them. It uses the topic and transactional ID `<prefix>.latency-floor`. Paced runs only. |
| `steps` | `due_to_announced_*` | from a step's end plus the allowed lateness to its announcement: the producer's delay, the fetch, decoding, and the wait for a step credit |
| | `announced_to_committed_*` | from there until every task has committed the step |
| | `limit_ms` | what that would take without waiting: the mean shard's computing in the median step, plus the median floor |
| | `computing_percent`, `waiting_for_tasks_percent`, `waiting_for_commit_percent` | the parts of the time until 90% of the tasks have committed. The second includes the network and earlier steps, and the third the [commit interval](../docs/architecture.md#output). |
| `phases_ms` | one line for each stage, the arrival of the `output` at its writers, and the `commit` | medians over the steps, after the announcement: when the first task started, and when half, 90% and all had finished; the mean and the longest time that a task computed |
| `last_tasks` | `mean_tails_per_step_ms` | the sum of the times from each phase's median task to its last |
| | `more_rows_percent`, `slower_percent`, `late_start_percent`, `kafka_percent` | that time by its cause: the last task had more rows; took longer for each; got its input or its thread later; or committed later |
| | `worst_worker*` | the worker that was last for the greatest part of it |
| `worker_thread_cores` | by thread name | CPU seconds per second of all workers. `work` computes, `protocol` handles messages and commits, `transport` exchanges rows, `ForkJoinPool` is the Kafka client, and `jvm` compiles and collects. |
| | `tasks_blocked` | threads that had work and did not run: they waited for a core, the disk, a lock or a collection |

`SHOW STEPS` has one row per step and phase, with the columns `start_millis`, `p50_end_millis`, `p90_end_millis`, `last_end_millis`, `mean_busy_millis`,
`max_busy_millis`, `last_task`, `last_worker` and `last_cause`. It omits a dataflow if one of its workers does not answer within 3 s.

`./bullpen bench-graph` runs the operator graphs of all shards, without Kafka and for one stream. It plans as the coordinator
does, from a sample of the feed, and prints the exchanges of source rows, the CPU time of each stage, the elapsed time, the busiest task's share, the size
of the state and a checksum of the results. `--tasks` sets the shards, `--threads` the size of their [pool](../docs/architecture.md#work-items), and `--workers` encodes the rows between that
many groups of them. With `--batch-steps 20`, steps overlap as in a worker, so the elapsed time shows the throughput. `--help` lists all options.
