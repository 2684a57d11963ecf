# Reading and writing whole record batches

## Problem

The engine may spend 1,000 ns on an event, which produces about 2.6 result rows. The aim for Kafka was 35 ns per record
read and 25 ns per record written.

## Stock clients against batches

`ClientCostBenchmark` commits 120,000 records at a time (5-byte key, 36-byte value) to 100 partitions, then reads 16 of
them. It divides the CPU time of the whole client process, with kernel, collector and compiler, by the records. The
broker is another process. These are the ranges over the last three of six rounds, in two alternating runs, on a
shared 8-core machine with a load average of 5 to 10.

| client | write, ns | read, ns |
| --- | --- | --- |
| `KafkaProducer`, `KafkaConsumer` | 564-1,189 | 136-184 |
| the same with lz4 | 706-852 | 172-182 |
| batches, one virtual thread per client (kept) | 62-100 | 45-78 |
| the same with lz4 | 114-162 | 65-93 |
| batches, one platform thread per client | 43-79 | 47-60 |

So writing is about nine times cheaper and reading two to three times, and both miss their aim. A profile of one whole
run (4 ms samples, load average 13) shows where the rest goes. JIT compilation was 28% of the process, and the write
rounds were still getting cheaper when they ended.

| part | ns per record |
| --- | --- |
| write: building batches | 19 |
| write: `writev` | 14 |
| write: CRC, request objects and the rest | 15 |
| read: `read` | 13 |
| read: the JDK's copy from its socket buffer to the heap | 5 |
| read: CRC, requests and responses | 7 |
| read: cursor | 12 |

The system calls alone take a third to a half of each aim. Not tried: operators that write Kafka's record framing
themselves, which would remove most of the first line, and decoders on native memory, which would remove the copy.

## Decisions

- **Sequential code on virtual threads.** A broker serves a connection one request at a time, so a waiting fetch needs
  its own connection in any design. Blocking code turns retries into a loop. Platform threads measured up to 20 ns less
  per record, but a worker with 50 tasks would have 150 of them. The alternative is one word in `ClientSession`, and
  deserves another measurement with the whole engine on an idle machine.
- **Rounds instead of a sliding window.** A round pipelines up to five batches per partition and then waits for all
  responses, so no state describes a half-failed window. A partition's first batch in an epoch travels alone.
- **Kafka's decompression streams for every codec.** They cost one more copy than parsing LZ4 frames here would, yet lz4
  adds only about 20 ns to a read in all. Frames are written here, because Kafka's output stream allocates per batch.
- **No fetch sessions.** A reader has few partitions, and all of them advance on every fetch.

## A wrong guess: appends need no merging

The first appender sent each call as its own request. The generator appends to 64 partitions every 5 ms, which a cold
broker on a busy machine cannot sustain, and the queue then never shrank. At 20,000 events/s the demo's p99 latency rose
from 6.7 s to 12.3 s while the engine's lag stayed small, which pointed at the feed. With queued appends merged, the
same command fell to 0.3-0.5 s after the first 7 s.

## Failures observed

- 33,000 commits of one writer crossed the epoch limit: the producer ID changed, and both readers saw each record once.
  That took 133 s, so the test runs only with `-Dbullpen.slowTests=true`.
- One of three brokers was killed with SIGKILL under `basic.sql` at 10,000 events/s. No commit failed, and the output
  equalled the reference. The load average was above 60, so the length of that stall says nothing.
- A log that loses its end and grows again has valid offsets with other records. The reader sends the leader epoch of
  its last batch with each fetch, and the broker reports the divergence. A new reader has no such epoch, so a loss of
  this kind between a checkpoint and a recovery goes unnoticed.
- A test with three brokers once did not end within 400 s. The likely cause, reproduced separately: the last broker
  to stop waits for a controlled shutdown that no quorum can grant. Test clusters now stop without one.

## Busy brokers and failed brokers

At 200 workers, four generations in a row failed on fetch timeouts of one broker. Reading the recovery path found three
loads. Their sizes are calculated, and no run has measured them apart.

| load | size at 200 tasks | change |
| --- | --- | --- |
| Each state file was read with fetches of 8 MB, which also return the files that follow it | 200 tasks x 2 predecessors x 6 files: up to 19 GB | a fetch has the size of its file |
| Every new session asked the first bootstrap server for metadata | about 3,000 connections to one broker | a random server |
| The coordinator read an hour of markers in the position topic | up to 280 MB | truncation, below |

One timeout of 5 s had two jobs. It was too short for a busy broker, which then received each request again, and too long
for a silent one. A smaller fetch after each timeout would have helped only reads. Instead, a request now waits 10, 20
and 40 s, and a process whose request takes 1.5 s asks all brokers for their member lists. When the others omit the
broker, the request ends at once. The admin client knows nothing of this, so fencing and the creation, description and
deletion of topics moved to the same connections.

The bundled brokers still had Kafka's `controller.socket.timeout.ms` of 30 s. That fits the stalls of 31 and 36 s, which
were not reproduced. It is now 3 s, and no broker fault has since stalled output for more than 11.6 s.

One run of each build, side by side on 8 cores each at 10,000 trades/s, in seconds of stall and until caught up:

| fault | before | after |
| --- | --- | --- |
| broker cut off from the others | 9.7, 14.6, and a new generation | 4.1, 4.4 |
| broker killed | 3.7, 3.8 | 4.1, 4.2 |
| worker cut off from the brokers | 11.9, 12.3 | 5.1, 5.5 |

The last row comes from a shorter catalog timeout. The heartbeat also says whether the catalog is readable, because an
unchanged catalog shows no lag. A broken link now excludes a worker at its first failure: 3.5 to 4.5 s instead of 8.2 to 8.6 s.

## Round trips

| operation | sequential requests of the client | sequential replicated writes |
| --- | --- | --- |
| open a writer | 4: two version exchanges, a lookup, `InitProducerId` | 1 |
| commit to B leaders, before | 2, and one more per further round of batches | B additions, the records, the decision; then markers and completion before the next commit |
| the same, now | 3 | 1 addition, and the same four |

With version 2 of the transaction protocol, each leader adds its partitions itself. The coordinator allows one change of
a transaction at a time, so the leaders retry against each other. The client now first adds all partitions with the older
request, and the leaders find nothing to write. Seven brokers on 16 cores, 7 partitions per commit, three alternating
rounds of 3 s while the brokers were still warming up:

| | leaders add | client adds |
| --- | --- | --- |
| 1 writer, median commit in ms | 35.5, 28.7, 27.5 | 16.4, 14.2, 13.2 |
| 20 writers, median commit in ms | 139, 64.5, 59.0 | 60.6, 44.0, 33.8 |

The epoch overflow test passes on this path with three brokers, in 454 s. Fencing 400 IDs takes 32 to 46 ms on eight
connections per broker, against 227 to 288 ms with the admin client. Not built: two alternating transactional IDs per
writer, which would hide the last two writes but save a busy broker no work.

## The position topic is truncated

Compaction forced a choice between reading old markers and losing one that an offline replica needs. Now the leader
commits a copy of each key's latest record and deletes what it has read, whenever the topic exceeds about 50 offsets per
key. A replica that has missed a deleted marker is below the start of the log, so it discards its log and its open
transactions. A slow test confirms that with three brokers.

Deleting up to each checkpoint without copies would be simpler, but a task that commits nothing for a while keeps its only
record there. A copy can follow a newer original in the log, so an original always wins.

## Rules in release 0.4.0

| subject | behavior |
| --- | --- |
| lz4 | standard frames. A result is matched only against the last one of its length, which takes a third of the time of the lz4 library and 10 to 30% more bytes. A topic uses the library while samples show that it saves a fifth of the uncompressed size |
| idle topics | a fetch waits for an eighth of the time since the last record, from 50 to 500 ms. With several brokers, the first record after a silence can wait for half of that |
| busy broker | a request waits `request.timeout.ms`, 10 s by default, and its two retries twice and four times as long |
| failed broker | a request ends when two other brokers, and most that answer, no longer list its broker; it is retried at the current leader for `default.api.timeout.ms`, 60 s by default |
| connections | `reconnect.backoff.ms` (20 ms by default), `socket.connection.setup.timeout.ms` (3 s) and `retry.backoff.ms` (2 ms, growing to 100 ms). One that you set is constant, unless you also set its `.max.ms` |
| clock changes | request timeouts and retries use the monotonic clock |
| unknown server error | a read is retried, because tiered storage reports a full queue in this way |
| one commit | one request that adds the partitions (omitted with one broker and protocol version 2), the records to all leaders at once, then the commit |
| lost input | an offset that was deleted, truncated or compacted is an error at once; a topic that is missing or has another ID, after 5 s, or 0.1 s for a writer |

### Transactions

Each transaction has a producer epoch of its own, so a delayed request or marker cannot affect the next one.

| cluster | protocol | replicated writes per commit |
| --- | --- | --- |
| 4.2 or later with `transaction.version=2` | version 2, in which the commit increments the epoch | 5 |
| any other | the earlier protocol, and a request for the next epoch after each commit, which Kafka denies to a fenced writer | 6 |

A result waits for four of these writes: the partitions, the records, the decision and the markers. A task commits under two transactional
IDs in turn, so its next transaction begins after the third.

Kafka 4.0 and 4.1 get the earlier protocol because their version 2 accepts a delayed marker of the previous transaction
(KAFKA-19446). With that protocol, a transaction coordinator that fails while it grants an epoch can restart the dataflow.
No transaction uses the last four epochs, in which Kafka before 4.3 can block a writer forever (KAFKA-20090, KAFKA-20310).
