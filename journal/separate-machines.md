# Commits and starts on separate machines

## Question

At 2c594c4d the main job missed 2 s in 386 of 600 seconds on separate machines, and one machine never showed that. With one task and one writer per worker, and compressed exchanges,
how far above Kafka's own floor are the main job and mix 42864, and what do their steps wait for? The answer sets the order of the remaining work on the protocol.

## Set-up

Twelve brokers with 4 vCPUs kept three replicas on disk, without syncs. Two hosts ran `bench --instances 2 --retention 90s` at 2M events/s, from the first second. The machines were AMD EPYC VMs with a tunnelled network.
Brokers lost 0.1 to 1.6 of their 4 vCPUs to other guests, and workers about 1 of 8. Each column is one run with default options, reported by the first instance.

| | main job, 9b3f61dc | mix 42864, 469ad55c |
| --- | --- | --- |
| workers; duration | 2 with 4 threads; 240 s | 4 with 8 threads, of which 2 active; 180 s |
| a sample equals the reference | in both instances | in the first; see below |
| median; worst query's p99, s | 4.0; **20.8** | 3.4; **13.2** |
| p99 by minute, s | 19.5, 15.0, 4.7, 2.4 | 12.0, 10.9, 4.6 |
| Kafka's floor under this load: median (p99), ms | 508 (1,472) | 759 (3,545) |
| announced until committed: median; limit, ms | 1,014; 588 | 2,206; 934 |
| until 90% have committed: computing; waiting for tasks; waiting for the commit | 3%; 17%; 80% | 7%; 24%; 69% |
| half and all have finished stage 1; the commit, ms | 145, 178; 764, 1,014 | 439, 555; 1,513, 2,206 |
| causes of the tails: Kafka; late start; slower rows | 85%; 14%; 1% | 78%; 21%; 1% |
| a checkpoint: mean MB; mean duration, s | 189; 4.4 | 659; 7.3 |

## Findings

- **Steps wait for Kafka, and its floor is high under our traffic.** The mix's checkpoints were 77 MB/s before replication, in bursts. I suspect them, but did not run without them.
- **The start is the peak.** The main job began on one worker beside a standby, fell behind, and restarted on both with twice the shards. It took 120 s to drain.
- The mix had two takeovers for a link that "added" 241 and 184 ms. Neither lowered the latency.
- The first attempt at the mix failed its queries within seconds: a prefetch through the snapshot of a shared dictionary read a later string's code. The simulation had never filled a dictionary that far.
- The mix's second instance failed its verification because the source had expired. Its sample probably had under 10,000 rows, which started a larger one from the beginning. A sample beside a feed is no longer enlarged.
- With the 8% symbol, verification ended 46 s after the run, so 160,000 rows a second are near the limit of such a host.

## Second round: questions

These were written before the runs. One machine answers none of them, because its brokers replicate over loopback.

1. Which of a commit's writes takes the time, and where in the broker: its queue, the append, replication or the network?
2. How much of Kafka's floor do checkpoints cause? The same run without them answers that.
3. What is the peak of a start made of, once the job has enough workers?
4. Do 200 one-core workers keep the worst p99 within 1.5 s from the start?

## Second round: causes

The set-up was as above. Workers logged each write of a transaction, and an agent sampled the brokers' request metrics. Each row is **one run** of 60 to 100 s from the first record.
Every new cluster had other machines, and their stolen time differed more than most changes gain, so only rows with the same letter compare directly.

| | job; active workers | change | stolen vCPUs: brokers; workers | appending a commit: median (p99), ms | latency |
| --- | --- | --- | --- | --- | --- |
| A | main; 2 with 4 threads | 8bc207d1 | 0.1 to 1.8; 0.6 | 561 (2,579) | rose to 29 s |
| A | the same | no checkpoints | not noted; 0.3 to 0.8 | 482 (1,680) | rose to 15 s |
| A | the same | followers without a pause, and two fetchers | 0 to 1.3; 0.2 to 1.4 | 663 (1,821) | rose to 9 s in 60 s |
| A | main; 4 with 8 threads | | 0.2 to 1.6; 0.2 to 2.6 | 464 (3,744) | 4 to 13 s |
| B | the same | spread writers, one connection per broker | at most 0.14; 0.2 | **76 (319)** | 2.4 s at the start, then a p99 of 0.7 to 1.8 s |
| B | the same | that with CUBIC for BBR, no pause and three fetchers | not noted; 0.25 | 121 (712) | 3.9 s at the start, then the same |
| B | mix; 8 with 8 threads | spread writers, one connection | at most 0.35; 0.5 | 58 (309) | 7 s while the generator lagged, then a p99 of 0.6 to 1.1 s |
| B | main; 1, then 2, with 8 threads | default options | about 0.4; 0.5 | 277 (3,589), with a delayed broker from 42 s | 4 s on one worker, and 1.2 to 3 s on two |

- **Checkpoints were not the cause**, as I had suspected. They were an eighth of the main job's bytes to Kafka, and the run without them fell behind too.
- **Nor is the protocol.** Adding the partitions and the decision take 20 to 30 ms each. The time is in the append, and a broker accounts for only 30 to 50 ms of a request. The rest is the workers' network.
- **The main job writes 122 MB/s of results.** An idle worker sent a burst of 16 MB to twelve brokers in 30 to 150 ms, but two busy ones sustained only about 90 MB/s each. A slow commit makes the next one larger, so the system does not recover.
  A new dataflow now gets one worker per 1.5M result rows a second.
- **One of four workers wrote half of the results.** A query's writer followed from the hash code of its name. Those of `bars_008` to `bars_014`, or `moving_average_040` to `043`, are consecutive, and so are the shards of a worker.
  The four workers sent 37 to 69 MB/s, and with a multiplicative hash 43 to 49.
- **More connections made commits slower.** A leader verifies each transaction with its coordinator. If two requests of one transaction wait for that, it fails the first with `NETWORK_EXCEPTION`, and the writer repeats those batches
  in another round. Four runs had about 490 such retries in all. Eight connections to each broker also moved the burst no faster than one. This gain and the previous one were not separated.
- The brokers' settings and the congestion control changed nothing measurable, so the defaults stay.
- The floor of 0.4 to 0.7 s is probably not the brokers' load. With transaction protocol 2, the stock producer lets each leader add its own partition, and the coordinator writes those twelve additions in turn.
- With one copy, the eight workers of the mix sent **133 bytes per event** at their interfaces, with results, checkpoints and acknowledgements. That is row B's mix, before page files were compressed.

### The start

| cause | change | effect |
| --- | --- | --- |
| The main job's estimate was 7.6 threads. The first sample raised it above 8, and the dataflow moved after 15 s in every run | a margin of a fifth for a new dataflow | no move in later runs |
| These machines take two to three times the estimate | twice the shards, if half of the workers would be idle | see the last runs |
| Four steps started with 4,096 rows per reader before the first had finished, and built a backlog of 0.9 s | four times that after the first step | with the next two rows, the main job's first 10 s fell from 2.4 to 1.5 s, on other machines |
| One worker warmed its Kafka client, with 71 to 205 transactions, and none warmed TLS | all that have tasks do both, and also read | |
| The limit of 20 s cut the mix's warm-up short; it needs 19 to 40 s | 60 s | |
| The generator began in the interpreter and on untouched memory, up to 5.5 s behind | it warms up, and its heap is touched first | at most 0.6 s behind |
| Keys were split by assumed costs, and joined again by sampled ones | wait for the sample | **it still happened**, at 10 and 60 s, and gave a peak of 4.5 s (N251) |

On one core, the warm-up is far from enough. A local worker with one thread at 150,000 events/s peaked at 5.2 s, and needed 15 s to reach its steady 0.6 s. The compiler took 40% of the core meanwhile.
I blamed the 280 deoptimizations, but `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, which avoids most, peaked at 5.9 s. So real rows probably run code that synthetic ones never reach.

### Failovers of healthy workers

Each failover in these runs replaced a healthy worker, and made latency worse.

- An active copy fills its network with commits, and a standby writes nothing, so the standby's links always look faster. One such takeover, 2 s into a feed, led to a second one and a peak of 14 s.
- Heartbeats between workers wait behind rows on the same link. That caused four of six promotions in ten minutes, with peaks of up to 3.2 s. Any message from a peer now counts (8086b49e).
- On 200 one-core workers, the warm-up itself made workers look slow or silent: seven takeovers in a minute without a record. Such a worker is no longer judged (926aa9cc), which was not run on 200 again.
- Workers of the mix that hold a second copy's output promote about 130 MB/s. Their full collections take 0.45 to 1.4 s, which exceeds the 0.5 s of a suspicion (N252).

One run of the mix with G1 and the two trap limits peaked at 1.8 s at its start, against 5.7 s before on the same machines, and its work threads took about a tenth more CPU time. In another, half of the workers had only the trap limits,
and their first steps were no faster. So G1 or already touched memory made the difference. G1 alone was not run, and the options stay.

### 50 ms on one broker

The delay was added to what one broker sends, under load. **Both runs missed 2 s.** The main job on two workers and twelve brokers rose from 1.2 to 7.8 s in 15 s, and a takeover then took it to 18 s. The mix on four workers with replicas and
sixteen brokers rose from 1.3 s to between 2.1 and 6.9 s, beside two full collections and a promotion. A produce request to that broker took 200 to 900 ms, even in a commit of 2 MB, where three round trips would take 150.
The hosts use BBR, which keeps the lowest round trip for 10 s, and sizes its window by that. So each connection may be limited to a few MB/s; I did not confirm that with the sockets' counters.
Kafka replicates over one connection per pair of brokers, and the verification allows a writer only one. Next to try: more replica fetchers under the delay, and appending a transaction's first batches before its last step.

### 200 one-core workers

**Both runs collapsed**, with 20 brokers and the main job at 2M events/s from the first record. Brokers lost up to 2.3 of their 4 vCPUs.

| | default options, shortly before 9fa26622 | `'parallelism' = '200'`, 7af7f780 |
| --- | --- | --- |
| workers | 64 active, 64 standby | 180 to 199 active |
| feed | 70 s | 120 s |
| p99 of the first intervals, s | 3.5, 9.1, 9.7, 16.4 | 6.0, 12.9, 17.9, 23.1 |
| worst query's p99 | 69 s; a sample equals the reference | over 139 s; stopped, so not verified |
| last generation number | 20 | 27 |

In the first, the first step was empty and still ended 2.6 s after it was due, because every worker built its graph on a cold core. A stage then took the median task 35 to 170 ms, and the slowest up to 500. The split of 32 keys
at 3 s cost another 2.5 s. The JVMs' own threads took 19.6 cores, and the work threads 8.1. With that backlog, workers were declared slow or lost, and each remedy was a restart that replayed the backlog on cold workers again.
The [earlier 985 ms](scale.md#200-forced-workers) on 200 workers followed 105 s at a tenth of the rate. That ramp was not repeated, so the warm state of today's design is unknown at this size. What stands in the way, in order (N250):

1. A dataflow with more than 32 tasks moves as a whole for one slow worker, and among 200 there always is one. A backlog should stop such moves.
2. The graph and the first key splits should exist before the first record.
3. The warm-up should run on the plan with splits, and on a sample of the real topic where there is one.

## Ten minutes at 926aa9cc

Each column is **one run** with default options at 2M events/s, measured from the first record, with [these commands](../docs/benchmark.md#several-hosts). There were 16 brokers with 4 vCPUs, and four clients,
which timed all queries. That is more hardware than in the first round, so the two do not show the gain of the code alone. The samples excluded each job's query that writes a row for every event, because the verifier barely keeps up with its hot key.
Latencies are the worst of the four reports, and the rest is from the first.

| | main job | mix 42864 |
| --- | --- | --- |
| workers with 8 vCPUs | 5 active, 5 with replicas | 8 active, 8 with replicas |
| rows equal to the reference | all 2,163,328 of 8 queries | all 5,604 of 8 queries |
| median; p99 of all rows, s | 0.57; 2.0 | 0.75; 5.8 |
| worst query's p99, s | **4.8: missed** | **9.2: missed** |
| seconds with a result above 2 s | 55 | 163 |
| highest latency of the first 30 s | 2.7 s | 2.2 s |
| p99 by minute, s | 1.9, 2.0, 1.7, 1.2, 1.0, 1.9, 1.1, 1.6, 3.7, 2.4 | 1.6, 1.3, 9.1, 6.0, 5.2, 2.2, 1.9, 2.4, 1.7, 2.3 |
| Kafka's floor: median (p99), ms | 681 (2,187) | 758 (3,419) |
| stolen vCPUs of a broker: mean; worst minute of the worst | 0.32; 1.8 | 0.46; 2.6 |
| the same for a worker | 0.37; 3.4 | 0.41; 1.9 |
| due until announced: median (p99), ms | 106 (664) | 116 (939) |
| announced until committed: median (p99), ms | 306 (1,794) | 501 (5,411) |
| limit: the mean shard's computing, plus the floor; plus our median commit, ms | 697; 134 | 794; 166 |
| half, 90% and all have finished stage 0, ms | 9, 23, 23 | 45, 64, 64 |
| stage 1 | 27, 41, 41 | 108, 167, 167 |
| the output has reached its writers | 78, 103, 103 | 172, 200, 200 |
| the commit | 242, 306, 306 | 358, 501, 501 |
| until 90% have committed: computing; waiting for tasks; for the commit | 4%; 24%; 72% | 4%; 21%; 75% |
| causes of the tails: Kafka; late start; slower rows | 47%; 52%; 1% | 68%; 31%; 2% |
| a commit's partitions, append and decision: medians, ms | 20, 72, 20 | 19, 87, 19 |
| worker cores in all: work; transport; Kafka client; JVM | 7.6; 1.6; 1.3; 0.7 | 20.4; 2.6; 1.6; 1.7 |
| sent by all workers, bytes per event | 300 | 410 |
| a checkpoint: mean MB; mean duration, s | 72; 2.1 | 293; 4.0 |
| promotions | 4 | 15 |

The median step is within about three times of the stricter limit. A query of one-minute windows writes ten times in a run, so its p99 is its worst second. **The misses are episodes in which one machine loses much of its CPU time:**

- The mix's three bad minutes began when one broker lost up to 2.6 of its 4 vCPUs. It is a replica of a fifth of the partitions, so every commit waited for it. Bullpen cannot route around a broker.
- In the main job's ninth minute, one worker lost 3.4 of 8 vCPUs, and was never marked as slow. The four promotions replaced its peers, which "did not hear from another", and the highest peak followed them.
- Ten of the mix's promotions coincide with a full collection of 0.3 to 1.3 s. Its workers had 36 such collections (N252). Received rows and held results should live outside the heap.
- With replicas, the workers send about three times the bytes, and the network is what a commit waits for. No ten-minute run had one copy. Its 60 s in rows B were steadier, but on better machines.

An earlier ten-minute run of the main job, on 4 and 4 workers before 8086b49e, had a median of 0.76 s and a worst query's p99 of 3.3 s, with six promotions. One of its four clients had not finished its verification.
The round cost 401 core-hours.

## Third round: questions

These were written before the runs. Each needs separate networks, separate compilers, or more than 32 cores.

1. Which rate of the options workload do 64 worker cores hold within 2 s, what limits it, and what does a lost worker cost?
2. Do 200 one-core workers recover from their start once a backlog stops the remedies for slow workers? What do their first seconds and their warm steps wait for?
3. Is a produce request to a delayed broker slow because of the sockets' windows, or because of its round trips?
4. On the release's code, do the main job and mix 42864 hold 2 s for ten minutes?

## Third round: 200 one-core workers

Each column is one run of the main job at 2M events/s from the first record, with default options, 18 or 20 brokers and three clients. The second round's run had a worst p99 of 69 s.

| | first attempt | second attempt |
| --- | --- | --- |
| changes | 1 to 3 below | 1 to 7 |
| workers | two groups of queries with 98 each, no standby | 64 active, 64 standby |
| p99 of the first intervals of 3 s | 1.8, 2.3, 7.9, 9.9 s | 1.9, 2.7, 2.7, 1.6 s |
| later intervals | up to 48 s; 2.4 to 4.7 s after 100 s | 1.1 to 1.7 s until 35 s, then 0.8 to 1.3 s |
| restarts under load | 3 | 0 |
| a stage takes the median task; the slowest, ms | 3 to 12; 50 to 300 | 1 to 7; 15 to 55 |
| verified | no | by one of the three clients; the others were stopped |

**I had blamed the remedies, and they were the smaller part.** With higher thresholds the first attempt still missed, because the same three workers finished last in almost every stage, at ten times the median.
Their machines had 36 to 55% of the median speed. On one core that compounds: the compiler gets less time too, so the code stays slow. The warm-up had shown them. Most workers finished it in 22 to 45 s, and those three did 3 to 60% of it in 60 s.

| | change | evidence |
| --- | --- | --- |
| 1 | The first graph is built when the task starts | On one local core, building it took 0.7 s of the first step. |
| 2 | The warm-up alternates with a plan that has split keys, and has NULLs | A local profile had 187 deoptimizations in the first 14 s, and a first split of 1.1 s. The gain was not measured alone. |
| 3 | With over 32 tasks, a worker is degraded below 30% of the median or 0.5 s of extra round trip, and a backlog stops takeovers that no failure requires | 3 restarts, where the second round had 20 generations |
| 4 | Tasks go to the workers with the highest speed over 10 s, and a dataflow without records moves there once, 15 s into its warm-up | the slowest task's time in the table |
| 5 | One-core workers do not double the first size | 128 shards exceed a group's 64, so the queries formed two groups, which used every worker, the slowest included |
| 6 | A split stays for 0.25 s per task | One group changed its plan 11 times in 95 s. |
| 7 | A node with over 16 links probes a late peer with one connection instead of three | Each probe is a TLS handshake. One slow worker had 220 abandoned ones, and did 3% of its warm-up. |

Changes 4 to 7 ran only together.

**Ten slowed workers miss by far.** From 94 s of the second attempt, every twentieth worker was stopped for 270 ms of every 300. Both copies had some of them, so a third had to restore and replay. It took over after 16 s,
latency peaked at 15.4 s, and it was back under 1.3 s after 22 s. Holding 1.5 s there needs replicas of single tasks in a grid.

### All 200 in one exchange

**With `'parallelism' = '200'` the job still collapses**: two runs were 57 and 67 s behind when they were stopped, unverified. Nothing can be left out by choice there, and among 200 machines two to five were far slower than their
measured 30 to 55%. Two did none of their warm-up in 73 s. They missed heartbeats, came back and were used again, and each change of the shard count moved all state.

Three rules followed from the first run, and the second had the first two. A worker that warms up below 55% of the median is slow for 11 minutes. A dataflow with over 32 tasks grows only for a tenth more threads. A pass for side outputs
takes 16 tasks, where it took all 198 in the middle of the backlog. They cut the generations before the first record from 10 to 5, and **did not prevent the collapse**. The second run's worst machines lost 39% of their CPU time, and links to them
failed. What stands in the way is that one failed link or slow worker restarts all tasks of a plan with split keys. 1,000 nodes were therefore not run.

## Third round: 50 ms on one broker

The main job had 10 workers and 16 brokers, and the delay lasted 60 s. Each cell is one run.

| | highest p99 of an interval | appending a commit: median, ms |
| --- | --- | --- |
| every batch waits for the replicas | 9.6 s; 5.8 s on the machines of the next row; the mix 9.6 s | 611; 316 |
| only a partition's last batch of a round does (1b5c360e) | 4.7 s; 14.1 s | 265; 832 |

- **The sockets' windows were not the cause**, as I had suspected. The workers' connections to that broker had windows of 4 to 8 MB, and were limited by the receiver or the buffer for under 1% of their busy time.
- A broker serves one request of a connection at a time, so each batch of the hot symbol's partition waited about 240 ms for its own replication. I let only the last batch of a round wait, which confirms the earlier ones by their sequence numbers.
  The runs above differ more by whether the delayed broker has that partition, and by stolen time, than by this change. So I timed it alone, on three brokers: 20 MB to each of three partitions, three times alternately.
  It took 633 instead of 718 ms on average, and 1,154 instead of 1,411 ms with the delay. The rest is the transfer, at about 40 MB/s per connection. That is too little for a second way to confirm a batch, and e588b46f removed it.
- What stands in the way: one result key has one partition, which has one connection to each replica. In the bad runs, adding a transaction's partitions also took over 1.4 s at its p99, with refusals that the previous transaction had not ended.
  Markers probably wait behind the results in the same replica fetcher. Kafka's own floor had a p99 of 2.5 s in the first run.

## Third round: needless splits

On five workers, the main job split 32 keys 3 to 5 s after its first record, and joined them again one or two minutes later.

| change | effect |
| --- | --- |
| While half of the threads are idle, a split needs a predicted gain of 1.3 instead of 1.1 | it still happened |
| A gain of 2 while the costs are those of the first sample (8ee81c50) | it still happened, and two tests of needed splits failed; removed by ae94b6c6 |
| The partitions' shares omit the first interval, in which only some readers have reported (a8e4b6bc) | **it still happened**, at 11 s, and was undone at 252 s. So I have not found why the predicted gain varies that much (N251) |

## Third round: the options workload

Eight workers with 8 vCPUs and 32 GB had 64 shards, beside 18 brokers and four clients. The queries were those of seed 1. The rate rose in steps of one to three minutes. **No run was verified**: three were stopped, and in the last
the brokers' disks filled when the final watermark closed all long windows. Cells are the p99 of intervals of 3 to 5 s.

| | 8f7c9085, one copy | 79a8f208, one copy | 79a8f208, replicas on nine more workers |
| --- | --- | --- | --- |
| 1M events/s, between the ends of minutes | 0.9 to 2.2 s | 1.2 to 4.1 s | 0.9 to 5.5 s |
| 2M | 1.4 to 4.0 s | 1.2 to 4.1 s | not reached |
| 3M | 2.3 to 10 s | 2.0 to 8.6 s, and no growing backlog | |
| 4M | read about 3.2M/s | | |
| the end of a minute | 10 to 12 s | 8 to 19 s | 10 to 45 s |
| a checkpoint | 19 to 92 s; the last had 6.9 GB | 20 to 57 s | |
| killed workers, at 1M | | one: 29 s, and 56 of 64 shards were kept; then 81 s, see below | two, by a mistake of my script: 53 s when stopped |

**No rate that I tried holds 2 s.** The target is 10M events/s, and about 3M are read without a backlog. What stands in the way, in order:

1. **The end of each minute.** The bars of all contracts are about 2.5 GB, at any of these rates, because most contracts are quoted in every minute. One writer took 7.3 s for its 265 MB. With three replicas, 18 brokers that receive about 100 MB/s each need 4 s.
   Every other result of that writer waits behind them.
2. **The heap.** A worker has 4 to 5 GB of live objects, and those bars on top. With 6 GB it collected continuously at 4M events/s. With 8.7 GB a full collection takes 0.3 to 1 s, and took up to 7.4 s at worst.
   With replicas, all workers collected at the first minute's end, six owners were replaced as silent within 3 s, and the dataflow restarted (N252). A minute after the kill, one worker's heap was exhausted, and all shards restored (N283).
3. **CPU time.** The work threads took 10.8 µs per event at 2M, and 9.1 at 3M. 64 cores would then end near 7M. They were idle half of the time, because steps wait for the slowest worker and for commits.
4. **The network.** A worker sent 56 to 70 MB/s, of the about 90 that these machines sustain. Checkpoints never paused, so a lost worker replays up to a minute.

A task's state was 4.0 GB after 230 s of the first run, so about 32 GB in all, in twice as much resident memory. 100 GB, 30 minutes and the burst were not tried.

## Ten minutes at 79a8f208

The set-up was that of 926aa9cc, with default options, and each column is **one run**. The samples again excluded each job's query that writes a row for every event. A first start of the mix was aborted by its client, which was ready 2 s late.

| | main job | mix 42864 |
| --- | --- | --- |
| rows equal to the reference | all 404,260 of 8 queries | all 1,494,828 of 12 queries |
| median; p99 of all rows, s | 1.06; 3.1 | 1.23; 17.3 |
| worst query's p99, s | **4.7: missed** | **23.5: missed** |
| seconds with a result above 2 s | 219 | 361 |
| highest latency of the first 30 s | 3.8 s | 7.0 s |
| p99 by minute, s | 4.0, 3.0, 1.7, 3.5, 2.7, 4.6, 2.2, 2.6, 2.0, 1.8 | 22.7, 22.6, 5.0, 4.6, 1.9, 5.1, 8.8, 4.0, 3.8, 3.4 |
| Kafka's floor: median (p99), ms | 734 (3,273) | 1,287 (9,143) |
| stolen vCPUs of a broker, of 4: mean; the worst one of each minute | 0.46; 1.1 to 2.4 | 0.53; 1.5 to 2.3 |
| the same for a worker, of 8 | 0.68; 1.1 to 4.1 | 0.99; 3.0 to 3.9 |
| the same for a client, of 8 | 1.43; up to 4.7 | 0.53; up to 2.5 |
| due until announced: median (p99), ms | 269 (1,017) | 248 (1,259) |
| announced until committed: median (p99), ms | 586 (2,484) | 1,045 (5,035) |
| limit: the mean shard's computing, plus the floor, ms | 748 | 1,322 |
| half, 90% and all have finished stage 0, ms | 18, 36, 36 | 19, 45, 45 |
| stage 1 | 44, 65, 65 | 89, 173, 173 |
| the output has reached its writers | 95, 115, 115 | 137, 199, 199 |
| the commit | 442, 586, 586 | 548, 1,045, 1,045 |
| until 90% have committed: computing; waiting for tasks; for the commit | 2%; 16%; 82% | 3%; 14%; 84% |
| causes of the tails: Kafka; late start; slower rows | 62%; 37%; 1% | 73%; 25%; 3% |
| a commit's partitions, append and decision: medians (p99), ms | 20 (191), 159 (808), 17 (95) | 28 (516), 143 (1,059), 27 (330) |
| worker cores in all: work; transport; Kafka client; JVM | 7.1; 1.7; 1.5; 0.6 | 17.9; 2.5; 1.6; 1.2 |
| sent by all workers, bytes per event | 301 | 368 |
| a checkpoint: mean MB; mean duration, s | 73; 3.0 | 297; 7.6 |
| promotions | 1 | 2 |

**Both are worse than at 926aa9cc in most rows, and so were the machines.** In every minute, some broker lost over a quarter of its CPU time, and a stock transactional producer's p99 was above 2 s too.
A step is at the limit that this floor sets. The needless promotions are gone, but I have no run that separates the code's gain from the machines.

A rehearsal of both jobs, 40 minutes before this commit and on quieter machines, was verified too. In its first two minutes, before a broker was delayed, the p99 by minute was 1.4 and 2.9 s for the main job, and 2.3 and 1.1 s for the mix.
The main job's second minute had the needless change of its split keys. The mix had no full collection, where the second round had 36 in ten minutes.

What stands in the way is that a transaction waits for the slowest replica of any of its partitions, and each writer's partitions are on nearly all brokers.

## 200 one-core workers at 79a8f208

One run of the main job had default options, 18 brokers and three clients, and lasted 120 s from the first record. Its machines were the quietest of the round: a broker lost 0.08 of its 4 vCPUs on average, and at most 0.4.

| | |
| --- | --- |
| rows equal to the reference | all 1,029,761 of 3 queries |
| active, standby and idle workers; restarts under load | 64, 64, 72; none |
| median; p99 of all rows; highest, s | 0.60; 1.8; 3.1 |
| worst query's p99 | **2.0 s: missed** 1.5 s |
| p99 by minute, s | 1.9, 0.9 |
| Kafka's floor: median (p99), ms | 787 (1,448) |
| announced until committed: median (p99); limit, ms | 386 (1,664); 803 |
| half, 90% and all have finished stage 1; stage 3; the commit, ms | 63, 75, 93; 138, 151, 168; 312, 355, 386 |
| until 90% have committed: computing; waiting for tasks; for the commit | 5%; 52%; 44% |
| causes of the tails: Kafka; late start; slower rows; more rows | 39%; 43%; 15%; 2% |

The miss is two peaks of 2.3 to 2.4 s: the first records, and the split of 64 keys at 14 s, for which every task builds a new graph beside its compiler. Changing the split keys of a graph in place would remove the second.

The round cost 637 core-hours, of which about 45 went to three starts that my scripts mistimed.
