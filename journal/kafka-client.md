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
