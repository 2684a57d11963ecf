# The cost of a commit

## Problem

The default local cluster missed the 2 s promise: at 500,000 events/s, the worst p99 of the 300 standard queries was 5.9 s. Its
broker had `flush.messages=1`, with which Kafka syncs a segment and its two indexes after each append, under the partition's
lock, one partition after another. A commit appends records and then a marker to each partition, so one step of 300 queries
needs up to 1,800 syncs. Writers committed after every step, and after every fetch with a late record.

## Method

`bullpen bench` ran against `cluster start` with no options on one VM with 8 AMD EPYC vCPUs, shared with the generator and the consumer.
The disk was ext4 on a loop device, with 1.1 ms per sync and 313 MB/s. "Slow" limits it to 3,000 operations and 125 MiB per second.
Each run measured only 25 s, after 30 s of warm-up, so not every run includes the end of a minute. Each verified a sample of
its output. Each figure is one run, and the builds also differ by unrelated changes to operators.

## Durability

| design | disk | events/s | p50, ms | worst p99, ms | broker cores |
| --- | --- | ---: | ---: | ---: | ---: |
| 8f81eaf | normal | 500,000 | 3,981 | 5,935 | 2.05 |
| Kafka's syncs, spaced commits | normal | 500,000 | 5,527 | 8,415 | 1.97 |
| Group commit, segments synced by 32 threads (d4d1208e, removed by 5024d5f8) | normal | 500,000 | 577 | 1,356 | 1.82 |
| | slow | 200,000 | 1,245 | 2,002 | 1.18 |
| Group commit through a write-ahead log (abdb23e7) | normal | 500,000 | 365 | 816 | 1.55 |
| | slow | 200,000 | 335 | 1,178 | 1.33 |
| The same with spread checkpoints (3f255db1, kept) | normal | 500,000 | 391, 349, 359 | **773, 731, 763** | 1.81, 1.57, 1.66 |
| | slow | 200,000 | 310 | 1,328 | 1.37 |
| | slow | 500,000 | 1,657 | **6,467** | 1.52 |

Spacing alone gains nothing here, because commits already took longer than any interval.

The log writes each byte twice. At 500,000 events/s that is about 110 MB/s, close to the slow disk's limit, which is the likely cause of
the last row. Syncing large appends in their segments and logging only the small ones might remove that; it was not built.

On the slow disk, six consecutive seconds had results above 900 ms, and the guess was a checkpoint's 370 syncs. With spread checkpoints
only one second had, but its peak was higher. So that change is **not shown to improve the p99**.

Decisions within the design:

- **The high watermark waits for the sync**, as it would for a follower. Delaying only the responses would let a consumer read a
  record that is then lost. `acks=1` does not wait for the high watermark, so it is treated as `acks=all`.
- **Replay is physical**, and precedes Kafka's recovery. Appending the missing batches afterwards fails if a rolled segment has lost
  its end while its successor exists, because Kafka does not notice that gap. In return, compaction waits for a checkpoint.
- **A start after a crash syncs all logs.** Otherwise a killed process could leave records in the page cache that become
  visible, and that a later power loss removes.
- Kafka has no extension point for this. Three private fields are accessed by reflection, and `WriteAheadRecoveryTest` uses all three.

### Power losses

Each loss dropped the VM's unsynced writes. `DurabilityProbe` recorded what stock clients saw, and its history accumulates.

| case | bytes that replay restored to two of its topics | records checked | lost |
| --- | ---: | ---: | ---: |
| Directory of 8f81eaf, opened by the new broker | 0 | 1,612 | 0 |
| Defaults, with rolls and compaction | 6.6 MB | 6,500 | 0 |
| No compaction | 6.2 MB | 10,212 | 0 |
| Frequent compaction, 300 disk operations per second | 4.9 MB | 13,056 | 0 |
| SIGKILL, restart, then a loss during a checkpoint | 0.2 MB | 18,020 | 0 |
| New directory, during the spread checkpoint of a full file | 5.0 MB | 6,092 | 0 |
| Control: new directory, `--sync false` | 0 | 2,844 | **640** |

The first control never finished: the probe's consumer stalled, apparently at segments that had lost their end before an empty
successor. It now counts the rest as lost. A whole cluster that 8f81eaf had created also lost power under the 300 queries. Its source
segments had 0.5 MB before the replay and 19.1 MB after it, and 686,468 rows of 60 queries equalled the reference.

## Spacing commits

A fixed interval delays the results of windows, which are already the slowest, by a random part of it. So the schedule restarts at
each whole second of event time. The interval shrinks as commits get slower, but has a floor, because more commits would slow a busy
broker further. The shares of 60% and 20% were chosen by reasoning, and not tuned.

With the write-ahead log at 500,000 events/s, a target of 250 ms gave 703 ms and 2.05 broker cores, against 816 ms and 1.55 for 1 s.
So the target only bounds deliberate waiting: that machine cannot reach 250 ms.

Two mistakes of the first version. It also delayed the steps of a backlog, whose rows are late already; a simulation test of partial
commits found that. And the leader would have taken the waiting for load, and deferred merges, so its estimate now subtracts the interval.

## Three brokers

The targets for all nodes together are 5 cores at 2M events/s and 3 at 250,000. These runs had one worker of four threads and logs in
memory, on 32 vCPUs. The rows of each group ran side by side, except at 2M events/s, where each run measured 15 s.

| case | broker cores | worker and coordinator | worst p99, ms |
| --- | ---: | ---: | ---: |
| 2M events/s, Avro: 8f81eaf | 10.43 | 2.86 | 663 |
| spaced commits | 9.95 | 3.36 | 972 |
| 250,000 events/s, JSON: 8f81eaf | 6.09 | 1.96 | 2,285 |
| target of 0 s | 6.53 | 1.96 | 1,138 |
| spaced commits | 6.05 | 2.07 | 2,399 |
| 250,000 events/s, JSON: **the generator alone** | **4.37** | | |
| spaced commits, one query consumed | 7.56 | 1.82 | |
| spaced commits, followers wait up to 20 ms for 1 MiB | 5.02 | 1.74 | 1,004 |

The assumption was that commits cause most of the brokers' fixed cost. **It is wrong for this feed**: spacing saves about half a core,
which is within the noise, since removing the consumer appeared to add 1.5. The generator appends to 64 partitions every 5 ms, up to 38,400
appends per second over three replicas, and that alone exceeds the target. The cause of the two peaks above 2 s was not examined.

A profile of one of three brokers (8 vCPUs, JSON, while draining a backlog after a cold start, with a p99 of 13.9 s) had these shares:
`write` to segments 25%, JIT compilation 17%, serving fetches 15%, network threads 14%, the followers' other work 8%, validation 6%.
That run was the first to touch much of the VM's memory. 8f81eaf had 2.8 s later on the same VM, and the pair was not repeated there.

### Followers that never pause

The second guess, that the 38,400 appends cost those cores, was wrong too. At 250,000 events/s, appending took a quarter of a broker's profile, most of
it the first touch of the VM's memory. Most of the rest was fetching. Leader and follower each examine all 140 partitions that they share for every fetch, and a follower
fetches again as soon as it has an answer. Any steady trickle of appends thus keeps six such loops running at full speed, whatever its rate.

The bundled broker now delays a follower's fetch until 10 ms after its previous one. Each row below is one verified run of 20 s after 35 s of warm-up, with steps
of 100 ms. The two rates ran side by side on 16 vCPUs each. The first row of each includes the first touch of memory: by the profile, about 0.6 cores at the lower
rate, and up to 1.8 at the higher, where the second row still has about 1.4 of that.

| events/s | fetch interval | generator's linger; consumer's interval, ms | broker cores | worker and coordinator | p50 | worst p99, ms |
| --- | ---: | --- | ---: | ---: | ---: | ---: |
| 2M, Avro | 0 | 5; 20 | 7.54 | 2.56 | 461 | 910 |
| | **10** | 5; 20 | 4.80 | 2.51 | 487 | 1,010 |
| | 10 | 50; 50 | 3.52 | 2.39 | 470 | 812 |
| | 25 | 50; 50 | 2.96 | 2.44 | 860 | 1,379 |
| 250,000, JSON | 0 | 5; 20 | 6.60 | 1.20 | 310 | 707 |
| | **10** | 5; 20 | 2.88 | 1.19 | 366 | 764 |
| | 10 | 50; 50 | 2.46 | 1.13 | 341 | 722 |
| | 25 | 5; 20 | 2.19 | 1.19 | 680 | 1,207 |

A result waits for at least five replicated writes in a row, each of which needs two fetches, so 25 ms costs far more latency than it saves CPU. The generator
keeps Kafka's default linger, because a user's producers do. `replica.fetch.min.bytes` had gained less, since each append then examines the waiting fetch.
This saves nothing on a Kafka cluster that the user brings. There, a larger `linger.ms` is the remedy: in an unfinished run with 50 ms and no limit, a broker's profile had
as few samples as with both.

At 2M events/s with both, one broker's profile had 0.27 cores for sockets, 0.20 for examining partitions, 0.15 for appends, 0.11 for decompressing and validating
7.4 million records a second among the three, and 0.06 for the JIT compiler.

### Fewer partitions per commit

Not changed. The 300 queries have about 360 result partitions, a commit touches only those that have rows, and each query needs a topic of its own. At most a sixth could go.

## Overlapping the writes

A transaction is five replicated writes: its partitions, its records, the decision, the markers and its end. A writer learns of the commit after the
third, and selects the rows of the next transaction then. But the coordinator refuses that transaction until the fifth. So when commits follow each
other directly, a row waits up to five writes for its selection, and then six more until it is readable.

`CommitLatencyBenchmark` (commit 98683b09, removed by 61edb4b8) timed each remedy alone, from the end of a step until a stock `read_committed` consumer
had its rows. Six writers had 30 partitions each and steps of 100 ms. Half of the partitions had a row in each step, and the others in a tenth.
Three bundled brokers ran in the same process, with logs in memory, on 8 reserved vCPUs of a shared Intel machine. A proxy delayed what one broker
sent to clients and to the other brokers by 50 ms. The designs ran in turn, for 6 s each, three times. The figures are the median and the p99 in ms.

| design | slow broker, commits at least 200 ms apart | no delay, 400 ms apart |
| --- | --- | --- |
| One transactional ID | 993, 985, 981; 1,360, 1,383, 1,351 | 230 to 233; 380 to 383 |
| Append each step's rows as they arrive | 977, 1,000, 982; 1,337, 1,390, 1,357 | 203 to 208; 401 to 403 |
| Begin the transaction early, and select its rows afterwards | 788, 753, 769; 1,275, 1,167, 1,205 | 232 to 236; 392 to 394 |
| **Two IDs in turn** (222569a2, kept) | **646, 629, 630; 960, 930, 921** | 232 to 233; 379 to 384 |
| Two IDs, and begin early | 620, 631, 639; 973, 983, 978 | 230 to 235; 394 to 399 |
| [No transactions](idempotent-appends.md), which is not exactly once | 179, 180, 181; 294, 295, 295 | 203; 319 |

- Appending early gains nothing beside a slow broker, because no commit waits for its interval there. It would also hold transactions open for longer.
- Beginning early was expected to save three writes of latency. But a sparse partition nearly always gets its first row meanwhile, which takes one more write.
- Without a slow broker, the commit interval is nearly all of the wait, and no design changes the p99 by much. **So the share of "waiting for the commit"
  on one machine is a matter of `CommitSchedule` and the brokers' CPU time, not of the protocol.** These batches are tiny, so that says nothing about large ones.

The whole engine ran against the same brokers: `bullpen bench --kafka ... --rate 50000 --duration 35s --warm-up 15s --workers 1 --threads 4`, with the 300 standard
queries and the 50 ms. The builds differed only in whether the sink changes its ID, and ran alternately on those 8 vCPUs, while other jobs loaded the
rest of the machine. All output equals the reference.

| ms | one ID | two IDs |
| --- | --- | --- |
| commit latency, median | 1,530, 1,552, 1,522 | 1,159, 1,134, 1,145 |
| p99 | 2,019, 1,997, 1,988 | 1,541, 1,557, 1,571 |
| worst query's p99 | 2,185, 2,161, 2,197 | 1,762, 1,748, **2,145** |
| announced until committed, median | 1,233, 1,201, 1,201 | 781, 760, 733 |
| floor of the stock clients, median | 684, 722, 851 | 746, 712, 787 |

So the 2 s with a slow broker are **not reached in the worst run**, whose outlier fell in the last sample, at the end of the feed. Its cause was not examined. The whole engine was not compared without a delay, or at 2M events/s.

Two IDs need no change to the fencing or the repair. A transaction begins only after its predecessor's decision is replicated, so at most one has an
unknown outcome or is split, and it is the last in each partition. Each position record names its ID, for the repair after that has expired. The price is
a third Kafka session per task, and a third ID to fence. An omitted marker is repeated one commit later than before.

What remains beside a slow broker:

- A step takes 290 ms from being due to its announcement. That was not examined; the sampling of the source's end offsets is the first suspect.
- The next ID could add its partitions while the current one writes its records, which would shorten the cycle from three writes to two. That needs
  the partitions in advance, so it must add all that the task writes, and pay for a marker in each.
- One writer per worker would share the sessions, and divide the transactions by the number of threads.

## Rules in release 0.4.0

Rows for another task's writer cross the network compressed. The writer builds Kafka's record batches in parallel work items, because a record's offset
in its batch is part of the compressed bytes, and a broker's cost is mostly per batch.

A writer uses two transactional IDs in turn, so a transaction can begin while Kafka still writes the markers of the previous one.

A commit costs the brokers one append and one marker per partition, whatever its size. So a writer commits at an interval: 60% of
`--latency-target`, less the step interval and the duration of its recent slow commits, and at least 20% of the target. It commits at once
at a cut, during a backlog, when much output waits, and, if the interval is under 1 s, at each whole second of event time, where most windows end.
Late and rejected records join the next commit, or are committed alone if no step follows within the target.
