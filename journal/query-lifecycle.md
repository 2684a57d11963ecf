# Creating and dropping queries

## Finding `'latest'`

The start must be above the newest event time in the topic, and a new dataflow needs each partition's watermark at its
start offset. Kafka stores neither.

| Option | Outcome |
| --- | --- |
| Scan the whole topic | Exact, but unbounded. Not built. |
| Scan back by `'max-future-skew'` | Exact on `LogAppendTime` topics, but one minute at 2M events/s is 120M records. Not built. |
| Use the watermarks that workers report | They are one heartbeat old, and absent while a script creates the first queries. Not built. |
| Scan a bounded tail, and continue from it in later statements | Chosen, with 262,144 records. |

On a live feed the cached tail is always out of date, so each statement would decode whatever arrived since the last.
Log timestamps cap event times, so the clock is an upper bound that needs no I/O. It replaces the scan for 5 s after
one that found the stream within 1 s of the clock. This assumes that the coordinator's clock is not behind the log's.

The bound had a cost: a future-dated record before the tail was not read, and a tail of only late records gave a start
watermark that was too low. The first answer was to repeat the scan with 16 times the records and then to send a notice. That
still lost rows, and the test for "certain" was itself wrong: it bounded *capped* event times, so a row 30 s ahead of its
timestamp was skipped with no notice.

The mistake was to assume that the coordinator must find the exact point. It needs only a point that is early enough, since the
dataflow drops older rows at decoding speed, in parallel.

| Option | Outcome |
| --- | --- |
| Start one `'max-future-skew'` later | No scan, but the first minute of every new table is lost. Not built. |
| Always start from the last mark or the oldest offset | Exact, but a new table on a week of records reads the week. Kept only for `'max-future-skew' = 'off'`. |
| Record an advance at the earlier offset, to make its watermark exact by decree | Makes the records of a delayed feed late for later `'earliest'` queries. Not built. |
| Ask Kafka for the first offset with a timestamp of at least min(start - skew, newest event time) | Chosen. The lookup is exact even where timestamps decrease. A second bounded scan gives the watermark there. |

That second watermark can still be too low. It cannot change a result, because every earlier record is older than the start.

## The time to create 300 queries

`psql -f workloads/standard.sql` against one real broker without fsync, an empty 64-partition source and a catalog in
memory. One run each, on a shared 8-core machine. The request columns are sums of latencies.

| Version | Total | `createTopic` | `describeTopic` | `listOffsets` |
| --- | --- | --- | --- | --- |
| Requests in sequence | 22.9 s | 14.8 s | 3.4 s | 2.4 s |
| Broker with `controller.quorum.append.linger.ms=0` | 18.2 s | 8.6 s | 4.0 s | 2.9 s |
| Also: the tail scan overlaps topic creation, and a joining query does not describe the source | 13.4 s | 8.5 s | 2.8 s | 7.1 s |

The guess was that scanning would dominate. It is topic creation. On a full local cluster with fsync and a feed of
10,000 events/s, the 200 window queries took 33.4 s, so the goal of a few seconds is missed.

With the linger at 0, all 300 queries took 40.0 s on a default local cluster with a feed of 1,000 events/s, at a load
average of 27 on 8 cores. The dataflow had not started, so holds are not part of that time.

Kafka can create many topics in one request, but a client sends its next statement only after the last has returned.
Batching therefore means acknowledging a query before its topic exists. That was not built: a consumer could fail on
the missing topic or auto-create it with the wrong partition count, and writers would have to wait for it.

### A second attempt

| Change | Gain by itself |
| --- | --- |
| Look up the topic during translation, and compare strategies during its creation; poll its leader after 2 ms instead of 20 ms; load the parser at start-up | Not timed apart. Together, 12.6, 13.4 and 13.6 s became 11.5, 12.2 and 12.9 s, in alternate runs on an idle 32-core machine. |
| Cache each running query's normalized form by its ID | Choosing the strategies of 1,000 queries: 16.5 to 8.1 CPU-seconds. Deriving their shared plan: 77 to 51 ms. Both with C1 only. |

The first guess, that the 20 ms backoff was most of a statement, was wrong. The old cache was a `WeakHashMap`, which hashed
every running query's plan for each new query, and could not hold the segments because they refer to their key. Adopting
the strategy of a running query with the same first operator would avoid the comparison altogether. It was not built,
because a costly call on a few keys would then be computed for all of them.

Timestamps within the 300 statements, on a loaded machine with a median of 129 ms, show where the rest goes. The medians
were 16 ms apart for translation, 8 for the rest of the lookup, 31 for Kafka's controller, 30 for the partition's log, 14 for
the end of the source, 3 for the hold and 27 for the catalog transaction. Comparing strategies was hidden entirely. The
first change had moved the source's lookup after the topic's creation, so the two overlap again; that was not timed.

### A third attempt: batches

On 200 workers and 26 brokers a statement took 200 ms. Workers do not plan for each statement, since the queries of one second
share a cut. But the check that a new topic has reached every broker asked them in turn, and began again after each
failure. It now asks all at once. `bullpen sql` and `bench` already sent a script as one request, so the coordinator can
batch without acknowledging anything early: up to 100 statements create their topics concurrently, and share one lookup of the
source, one hold and one transaction. That makes 3 transactions of 300. A statement that fails ends its batch and runs again alone.

Seconds for `standard.sql`, in alternate runs on a new cluster with one broker. All processes shared two cores of a busy machine.

| setup | before | after |
| --- | --- | --- |
| preloaded source, no fsync | 27.2 | 19.1 |
| feed of 2,000 events/s, no fsync | 28.5, 27.2, 27.1 | 28.1, 24.4, 29.9 |
| that feed, fsync, nodes with C1 only | 19.7, 20.9, 23.3 | 17.7, 12.4, 18.6 |

The second row shows no gain. Both cores were nearly saturated, so fewer waits could not help: the broker used 17 to 22 CPU-seconds, the
coordinator's 20 to 23 fell to 15 to 18, and the worker's 3 rose to 8 to 11, which was not examined. Half of the coordinator's
time is the JIT compiler. Choosing strategies, the part that grows with the number of queries, is 13%. The gain with idle cores or
many brokers, and the pause of running queries when 100 start at one cut, were not measured here.

The first version of a batch sampled the stream again for every statement while the sample was small, because no reader
existed yet to replace it. It now samples once.

### Planning on the control thread

The demo's counters froze for about 5 s in every 20, while results kept arriving. In a wall-clock profile of a similar
cluster, `StrategyAdapter` had 31 of the control thread's 42 busy samples, or 1.5 s in 32. That thread also renews the lease and
ends holds. The comparison now has a thread of its own; the profile was not repeated.

### A million keys

With the default skew, the rarest of 1,000,000 symbols has about one trade in 12 million, so a short run leaves many
absent. A flatter distribution would be easier on the engine's balance. The benchmark instead keeps the skew, draws from
1,500,000 symbols, and counts the keys afterwards with a query.

The first run, on 12 threads, had a p99 of 9.7 s and task pauses of 1.2 s. Its workers had to grow their heaps during the
run. The next runs had 20 pinned threads, heaps that were touched at start-up, and newer operators; the pauses were 0.2 s.
Those three changes were not timed apart.

## Reusing a dropped query's name

A dropped query ends at a cut just above the last step. Until a checkpoint passes that cut, its writer or a replay can
still write its topic. While the watermark is stalled, the cut is never reached.

| Option | Problem |
| --- | --- |
| Delete the topic at once | Old rows can reach the new topic, or a commit fails on the missing one |
| Always use a new topic name | Consumers cannot derive the topic from the query's name |
| Refuse until the old query has ended | On an idle stream the name stays unusable |

The first version deleted and recreated the topic, and used a numbered topic while the dataflow was stalled. That lost
results without being asked to. A query now ends at the current position (see `catch-up-merge.md`), which removes the
problem of the third option, and a topic with records is deleted only by `PURGE`.

## Side outputs with several dataflows

A dataflow that reads history commits late and rejected records only below the primary dataflow's start offsets.
Removing the primary with its last query would leave later offsets without an owner, so a dataflow without queries
keeps running while another relies on its side outputs.
