# From one machine to 200 and 1,000 nodes

## Questions that only separate machines answer

On one machine, 200 tasks are threads of a few processes. They share their links, their compiled code and their Kafka
connections, so these questions stay open:

1. Does a 200 x 200 exchange of TLS links hold 2 s of latency and 2 s per checkpoint, when every worker has one core?
2. Do 40,000 links open at once without a timeout ending the generation that opens them?
3. Do the brokers sustain one transaction per worker and step, all of which write to the one position partition?
4. What do a source pause, a hot symbol and a killed worker cost at that size?
5. Does one coordinator start, checkpoint and recover nearly 1,000 workers?

The answers were: no; yes; yes; much more than the targets; and still unknown. [Another file](first-release-measurements.md#200-and-1000-nodes) has the runs. The
runs cost 483 core-hours.

## Growth in the simulation

| workers | bytes/s per worker, before | after | messages/s of the busiest, before | after |
| --- | --- | --- | --- | --- |
| 10 | 38,200 | 26,155 | 748 | 746 |
| 200 | 65,376 | 20,364 | 2,398 | 1,280 |
| 1,000 | 192,379 | 12,894 | 2,505 | 526 |

Each stage passes an array with one count per task along the tree, as JSON, so total bytes were quadratic. The counts
became binary, which alone gives the first row, and the step interval became 1 ms per task. Heartbeats are linear and
stayed JSON. Two changes were made on argument alone, with no run without them: TLS handshakes left the event loop, and
pings slow down above 100 links.

A wrong change: keeping the position topic's transaction markers for only 60 s. A broker that is down for longer returns
with a hanging transaction, so the retention is now one hour.

## Runs on 200 workers

| run | change | outcome |
| --- | --- | --- |
| A | 2M events/s into new processes | First output after 29 s. A slow worker missed the 2 s heartbeat timeout. C2 used more CPU than the task and transport threads together. Abandoned 80 s behind, with commits of 14 s. |
| B | compiler threads at nice 19, a slow first minute, brokers' memory touched beforehand | Worse: still 45 s behind at 300,000 events/s. A saturated node compiles almost nothing, so it stays saturated; one was 7 times as busy as the median. Three generations; sample verified. |
| C | priority restored, warm processes, 9 nodes replaced | Held 2M events/s, but p99 rose from 6 s to 27 s. Sample verified. This is run 1 of the manual. |
| D | full compressed batches, more replica fetchers, longer heartbeat timeout, new processes | p99 of 21 s, but the generator itself fell up to 14.7 s behind. Checkpoints averaged 6.0 s. Three generations; sample verified. |
| E | the processes of D, warm | p99 of 3.6 to 4.8 s, not rising. Then the pause and the kill. Not verified. This is run 2. |

In C, the slowest commit (7.4 s) was on a fast node, whose connection had been busy for only 4.8 s of the run. It had
received 420 responses for 109 MB. A broker handles one request of a connection at a time and answers after
replication, so a partition gets one batch per round, and batches were limited to 500 KB before compression. They are
now filled to 1,000 KB after it. The broker settings changed in the same run, so the gain of each is unknown.

It was a mistake to start 759 more machines during D and E. It took 12 minutes, in which the runs could not be
observed; it may have slowed their hosts; and it left the 1,000-node run 8 s.

## Open after the first round

- After the kill in E, four generations each failed after about 23 s, because fetches from one broker timed out. That
  broker had lost the most CPU time to other guests before. An untested explanation: all replaying readers ask for full
  responses at once, these take more than the 5 s request timeout, and each retry starts again. A fetch that shrinks
  after a timeout would address that.
- Tasks are equal in size whatever a node's speed, and the root of the tree also reads and computes.
- `bench` mixes the tasks of all generations in its balance figure, so that figure is wrong after a recovery.
- Creating the 300 queries took 32 to 51 s.

## Seeds on idle nodes

| commit | counted seeds | failures |
| --- | --- | --- |
| 8ab050c | 24,653 | 2,111 internal errors; those with a stack trace were a sample that read a pooled buffer |
| 1310584 | 23,310; most processes timed out before their summary | 11 in all processes |
| a2be640 | 60,500 | 6 |

Five of the 11 were **duplicate rows**. A pending merge was a cut of the primary only, so its source could commit past
the merge time, restart, and checkpoint exactly at it. The sequencer now ends a step there. Three were the scenario
leaving no worker after a late drain, and three were faults of `bullpen audit`.

The last six reproduce at a2be640. The changes to the scenario below were experiments, and are not committed.

| seeds | message | finding |
| --- | --- | --- |
| 2069033, 2109837, 2371468 | the audit misses offsets in the rejected topic | They pass after 30 s more, so nothing is lost. The audit probably reads before a commit marker is written. |
| 2291704 | an acknowledged query is not in the catalog that the scenario read | It passes with a later check, restarts and a longer timeout. |
| 2589686 | no statement is accepted after the faults | It passes with the same changes. |
| 2459002 | a record is missing from the late topic | **It still fails**, with any wait. The record is unread, not lost: an empty added partition holds the watermark, and the final `ADVANCE WATERMARK` did not raise it. |

## Second round: questions

The grid shuffle (`shuffle.md`) cuts a worker's links from 200 to 28, and recovery reads far less. On one machine, 200
tasks share 32 cores and their caches, so their latency says little about 200 machines.

1. With the grid, do 200 one-core workers hold 2 s of latency and 2 s per checkpoint at 2M events/s?
2. If not, which stage, node or broker call takes the time? Workers now log each stage and commit at debug level.
3. Do a paused source and a killed worker recover in seconds?

The answers were: checkpoints yes and latency almost; mostly the brokers and the measuring client; and yes.

| run | change | outcome at 2M events/s |
| --- | --- | --- |
| F | the grid; 6 brokers of 8 cores | Reported p99 rose to 37 s, but the log showed steps at most 6 s old. The benchmark's one consumer was behind, and the client stalled for seconds at a time, probably while its heap grew. |
| G | four consumers, a fixed client heap, no full collections at start-up | p99 of 3.3 to 5.4 s. Five rounds took 0.7 s, and the median commit 323 ms. Source lag was often zero while latency rose: the generator was limited to 4 MiB per round of replication. |
| H | 15 brokers of 4 cores, larger appends and result batches, steps of 320 ms aligned to seconds, fewer pings | p99 of 1.9 to 3.1 s; median commit 162 ms. After the pause the engine was current within about 10 s, but the client's network was full, and reported latency rose to 47 s. |
| I | the client consumes 100 of the 300 queries | Verified. Worst p99 2,195 ms, median commit 90 ms, drain after a pause 17 to 19 s. |

F, G and H were stopped once their logs had been read, and are **not verified**. The changes within a row were not timed
separately. The round cost 177 core-hours. A run on 1,000
nodes would have cost about 300 more, and was left out.

Three runs of four measured the client, not the engine. Run C of the first round, whose latency rose while its source lag
stayed flat, may have had the same cause. The per-stage log should have come before the first large run.

What remains, in order:

- **Compilation.** A round took about 170 ms after one minute, and 65 ms after three. Until then C2 has up to a third of a
  slow worker's core.
- **One slow node.** In I, the same worker finished last in half of all stages, though it was not among the busiest.
  Relays run on the task's thread, so a long stage also delays the rows of others.
- **Collections.** A young collection takes 20 to 500 ms, and among 200 workers there are several per second.
- **The writer of the hot symbol's partition** took 11 MB/s in G, against a mean of 1 MB/s. The slowest commits while a
  backlog drains are those of the largest writers.

## Third round: questions

A second reading of the stage logs of run I showed three things.

- Checkpoints began 25.4, 30.4, 35.3, 40.4 and 45.4 s into a minute. An interval of 5 s keeps its phase, and this phase put
  every checkpoint directly behind the results of the 5 s windows (`checkpoint-timing.md`).
- After the pause, all but two writers had committed the backlog in 5 s. One then spent 3.5 s on a commit of 72 MB. Its
  sink counted those bytes against its limit, so no step started anywhere, and a second backlog formed. The commit in
  flight no longer counts.
- In the worst second, commits of a few bytes took 1.4 s, so a broker had stalled. The brokers had no collection logs.

The questions:

1. Are the brokers' stalls garbage collections, and do other JVM options suit a one-core worker better? A fifth of the
   cluster at a fifth of the rate puts the same load on each node, and can run the variants side by side.
2. On 200 workers, do the latency, the drain time and the latency with checkpoints now meet their targets?
3. Does one coordinator start, checkpoint and recover 1,000 nodes, and with which latency?

### JVM options on one core

36 workers ran one job at 400,000 events/s, a quarter with each set of options (fbfb49d, sample verified). The cells are medians
over the workers.

| options | time in stages, 0 to 20 s | 150 to 210 s | CPU, s | C2, s | transport thread, s | collections: count, median pause |
| --- | --- | --- | --- | --- | --- | --- |
| parallel collector (default) | 17% | 6.7% | 88 | 31 | 12 | 10, 17 ms |
| serial collector, 96 MB young generation | 19% | 7.3% | 93 | 32 | 12 | 59, 7 ms |
| ZGC | 23% | 9.8% | 109 | 33 | 15 | |
| C1 only | 12% | 15.3% | 133 | 0 | 79 | 11, 19 ms |

I had expected C1 alone to win, because C2 is a third of all CPU time. It costs the transport thread seven times as much,
probably because the JDK's AES-GCM is fast only with C2. The default stayed.

The brokers' collections took at most 49 ms here. In a run on one machine, however, a broker made a full collection of 329 ms
because its compiled code had grown, and every C1 worker made one too. `SweeperThreshold=60` raises that limit. In the next
large run, no node paused for over 250 ms after the warm-up. Whether this caused the stall of run I remains unknown.

The premise of this experiment was wrong for the brokers. Three of them do not get a fifth of the load: the number of
partitions is the same, and a smaller cluster takes twice as many steps. The median commit took 606 ms, so the run's latency says
nothing.

### 200 workers

The worst p99 fell from 2,195 to 1,493 ms, and the drain time from 17 s to at most 9 s. These gains
are not separated. Besides the checkpoint schedule, the sink's limit and a faster compressor, the run had 26 brokers in place
of 15, and the client timed 50 queries in place of 95. Recovery from a kill took 9 s, against 6.3 s before; I did not examine why.

### 1,000 nodes

Reading the code before the run found two limits. At five heartbeats per worker and second, the coordinator would have
needed all of its control thread; the interval now grows with the workers, which cuts its simulated traffic from 3,146 to 654 kB/s
and lengthens simulated recovery from 1.6 to 4.0 s. The link timeout grew only above 100 links, which no worker has had since the
grid. The run then had no generation except those of the start and the kill.

It missed 2 s by a third. In task 0, a step's source stage ended 310 ms after its watermark, and each of the five rounds took
another 115 ms, of which the task computed for 1 to 17 ms. The rest is the slowest of 971 nodes, twice per round. Before that, a
row waits up to 500 ms for its step. The source stage took 49 ms, where it takes 10 to 30 ms with 200 receivers.

The options that remain are fewer rounds, since split keys cost two of the five, and using fewer tasks than there are workers,
since 200 already have far more capacity than the job needs. The second would meet the target by leaving 770 machines idle, and
answers none of the questions, so I did not build it.

The run cost 435 core-hours, where I had estimated 280: starting 771 machines took 11 minutes. It was not repeated. Its sample happened to be three selective queries, and so is small.

## Fourth round: what still grew with workers squared

`GrowthBenchmark` counted messages between nodes, but not what nodes read from Kafka. Every worker reads the catalog, and each change
to a dataflow recorded its whole entry: all task slots, all state files and all output positions. A recovery did that twice, and
a merge twice. Every task also had a link to task 0, only to report its checkpoint part.

| option | finding |
| --- | --- |
| One record per task in the checkpoint topic | Not built. Kafka returns whole batches, so each task would still receive all of them. |
| The coordinator sends each worker its assignment | Not built. It needs 1,000 more TLS links during a recovery, and a second durable copy for the next leader. |
| Each state file names its predecessors | Not built. It saves a factor of six and stays quadratic. |
| Differences in the catalog, and an index file per grid row | Chosen (07e9dc2). It adds one commit to each checkpoint of more than 32 tasks. |

| simulated workers | catalog bytes per recovery, before | after | links of the busiest worker, before | after |
| --- | --- | --- | --- | --- |
| 10 | 6,548 | 2,950 | 19 | 19 |
| 200 | 72,823 | 5,232 | 227 | 55 |
| 1,000 | 357,079 | 10,153 | 1,062 | 125 |

The logs of the third round also explain its recovery of 9 s on 200 workers:

| phase | seconds | change |
| --- | --- | --- |
| detection, fencing and activation | about 0.9 | none |
| until the first step | 1.9 | Each task opened a Kafka client for each of up to 12 state files. It now opens one per predecessor (7befa6b). |
| the first step | 2.5 | All tasks after the lost one moved down an index, so many opened new TLS links. Now only the last worker moves (07e9dc2). |
| replay up to the committed output, and the first commit | about 3 | none |

### The question for 200 machines

Does the checkpoint case hold there? The third round had three minutes with checkpoints and three without. A stall of 0.6 s sets a
minute's p99, and one minute had such a stall. That worker had finished its part of the checkpoint 1.5 s earlier, but nothing
recorded whether its process, its machine or a link had stopped.

This plan was written before the run:

- One run, with ten measured minutes that alternate. It is reported whatever it shows, beside the earlier one.
- The target is met if the p99 of all rows of the minutes with checkpoints is at most 10% above that of the others.
- A real-time process on each node records every delay of its own timer, the stolen CPU time and TCP's retransmission timeouts.
  The JVMs log their safepoints.
- The pause, the hot symbol and the kill are repeated, since the recovery code has changed.

### The run at 4f2ae4d

The sample was equal (17,023 rows and 155,449 late records). The p99 was 1,527 ms with checkpoints and 1,471 without, which meets the plan's rule.
The minutes had 1,444, 1,380, 1,298, 1,150 and 1,819 ms with checkpoints, and 1,314, 1,522, 1,215, 1,615 and 1,522 without. The worst
query's p99 was 1,859 ms, and the maximum 3,065. The busiest task had 1.30 times the mean. The pause added 16 MiB, and took 9 to 11 s to drain.

**The duration missed its target**: 60 checkpoints took 1,057 ms on average and up to 2,270, against 760 and 1,231 in the third round.

- From the eighth minute on, one broker lost a third to over half of its CPU time to other guests. The output of the slowest checkpoint's step
  was committed about 2.4 s after its watermark, and a checkpoint must wait for that output.
- I had put the index file's commit behind the output's, although it depends only on the state files. Tasks now report the two separately.

**Recovery did not get faster**, so the two changes above have no measured gain: output resumed after about 10 s. This kill came
just before a checkpoint completed, and the replay included a plan change. One round fewer (`rounds.md`) did not show either: the last task finished a
step 525 ms after its watermark, against 480 ms on the third round's machines.

The changed design gets one more run, planned as before but with six minutes. Task 0 now logs when each checkpoint completes, so the
duration can be counted from the watermark. Both runs are reported.

### The run at f0c6555

`first-release-measurements.md` has the figures. The pause, the hot symbol and both checkpoint targets held, and the mean checkpoint fell to 902 ms although
commits were slower. But **the worst query's p99 was 2,445 ms**. Steps were as fast as before (485 ms). The median commit took 128 ms instead of
69, and its 90th percentile 362 instead of 141. One broker lost 24% of its CPU time throughout, against at most 16% for the busiest one before. That is a
plausible cause and not a proven one. I did not repeat the run. The two runs cost about 230 core-hours.

What three runs show is that latency on 200 workers follows the slowest of 26 brokers, since a transaction waits for the replicas of all its partitions.

## All runs with and without checkpoints

The runs turn checkpoints off in every second minute. Times are in milliseconds. The last row is a four-minute version of
`scripts/measure-targets checkpoints`: four processes of 50 threads and one broker on a 32-vCPU VM, at 100,000 events/s.

| 200 x 200 exchange | p99 of each minute with checkpoints | without | p99 of all those minutes: with, without | longest checkpoint | worst query's p99 |
| --- | --- | --- | --- | --- | --- |
| 200 machines, f0c6555 | 1,366, 1,545, 1,809 | 1,799, 1,458, 2,081 | 1,619, 1,823 | 1,913 | **2,445** |
| 200 machines, 4f2ae4d | 1,444, 1,380, 1,298, 1,150, 1,819 | 1,314, 1,522, 1,215, 1,615, 1,522 | 1,527, 1,471 | **2,270** | 1,859 |
| 200 machines, 8802c1f | 1,200, 2,061, 1,307 | 1,456, 1,276, 1,269 | not recorded | 1,231 | 1,493 |
| one machine, fbfb49d | 768, 704 | 753, 666 | not recorded | 337 | |

Minutes differ by more than the 10% that the target allows, so these runs show no effect of checkpoints, but cannot exclude a small one.
The 2 s for a checkpoint has no margin either. A checkpoint waits for its output, and so for the slowest broker; during the 2,270 ms, one broker
was losing half of its CPU time to other guests. A step starts when the sequencer sees the watermark. Counted from the scheduled send time instead,
the longest checkpoint at f0c6555 took 2,096 ms, and the second longest 1,767.

On one machine, 583,675 sampled rows equaled the reference. At that low rate, the busiest task computed 2.25 times the mean.

## Fifth round: questions

These were written before the runs. One machine answers none of them, because its tasks share links, compiled code and a disk.

1. With relays on the network threads and fresher watermarks, do 200 forced one-core workers reach a worst p99 of 1.5 s? Do rounds still dominate?
2. Do three brokers on separate machines, with logs on disk, hold the latency for ten minutes?
3. With default options, how many of 200 workers does the job use, and is its worst p99 within 1 s?
4. Do four times the machines carry three times the work of 3,000 queries, and do groups beat one dataflow?
5. How much of one slow broker's delay could a placement of partitions by writer remove?

[The earlier measurements](earlier-measurements.md#200-workers) have the figures. The round cost 257 core-hours. The second cluster had 283 nodes for five experiments at once. 1,000 nodes were to follow only
if 200 passed with default options, which they did not.

### 200 forced workers

Three changes were made together, so their gains are not separated:

- Bundles are counted and relayed by the thread that delivers them, and announcements forwarded. A task's thread wakes once per round instead of 27 times.
- Fetches and the tree of progress reports each waited up to a quarter of a step, 83 ms. They now wait 40 and 20 ms.
- The next step no longer waits until the 136 tasks without a partition have acknowledged the last one.

Times are medians, with the 99th percentile in parentheses, in ms after the step's watermark was due.

| run | first tasks start | last task has run stage 0 | stage 3 | has finished | a commit takes |
| --- | --- | --- | --- | --- | --- |
| f0c6555, before | | | | 485 | 128 |
| 97c50cdc, 225 s | 36 (402) | 109 (509) | 277 (805) | 336 (907) | 80 (340) |
| 9be21a19, 68 s | 45 (169) | 114 (234) | 238 (510) | 288 (562) | 80 (200) |

The run of 97c50cdc is **not verified**, and has no report. I gave the cluster back 150 s into a comparison that had to read 25 GB through one tunnel. Its progress lines
had p99s of 880 to 1,850 ms, so the 985 ms of the shorter, verified run is the better of the two.

Rounds no longer dominate. The four take about 175 ms of a median of 572, and in each the slowest task computes for 11 to 29 ms. A row waits about as long for its step.
A frontier per channel could at best save part of the remaining 85 ms, since a merge still needs every sender, so it was not built. No round was removed either. Two of the four belong to
split keys, and without a split the 8% symbol would give its task 16 times the mean.

**A kill still costs 10 s.** Both runs happened to kill task 0, which is the sequencer and a reader. Seconds count from the kill.

| | 97c50cdc | 9be21a19, whose spare worker has warmed the plan |
| --- | --- | --- |
| generation active | 1.0 | 0.9 |
| first step announced | 4.9 | 4.0 |
| the replacement has begun it | 7.9 | 5.1 |
| first output after the replay | 13.1 | 10.1 |

In the first run, the surviving readers were ready after 1.4 to 2.1 s, and the replacement after 4.6. Its Kafka clients, TLS links and checkpoint reader have never run, and it has one core.
The replay of 5 s then took 5 s, probably because the row budget starts small and every distinct committed position ends a step of four rounds. A spare that had opened its clients,
and a first budget that follows the last generation's, are next to try.

### Default options

The model's 16 tasks were too few, because a task gets only part of a single core. Even among 200, one worker's task thread had 13% of it, its transport 11%, the compiler 14% and the tunnel about 30%.
Cold workers also missed the 0.5 s after which a standby takes over, three times before the rate rose from 500,000. The count doubled 29 and 45 s after the rate had risen, each time by a restart onto
workers that had only warmed the plan. With 64 tasks the backlog drained in a minute. `parallelism.md` has the changes that followed. Afterwards the maximum of each second was 730 to 1,150 ms, so 1 s is at best borderline.

### Logs on disk

2M events/s would need 57 MB/s on each link between the three brokers, and one TCP stream carried 41 MB/s. At 800,000, with 66 to 83 MB/s leaving each broker, appends took up to 1.9 s and the p99 was 7 to 15 s. CPUs
were two thirds idle and tasks waited for the disks about 1% of the time, so the limit is the tunnels. That run was stopped. The ten minutes at 200,000 were complete, but the cluster had to be returned before their comparison ended.

### Placement by writer

Not built, and question 5 was not tested with a slowed broker. What the logs show is a bound. In the longer run, the 99th percentile of a step's start is 366 ms above its median, and that of a commit 260 ms. The first is the
source, whose 64 partitions have replicas on every broker, and all writers share the position partition. So a slow broker delays every result under any placement, and with three brokers each has every partition.
The smallest design would store, with each query, a key group per partition that follows its replicas. It could raise the share of results that a slow broker delays only once.
A writer whose commits are slow does not hold the sequencer until it has two full steps' bytes waiting, which `ParallelismTest` covers.
