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
