# Stalls on four cores, and compression of the output

## Problem

A 75 s run of the main job on four cores had a worst p99 of 4.7 s, although the worker used only 2.8 cores. Garbage
collection, the spike when windows close and imbalance between tasks were all suspected. None of them was the cause.

## Diagnosis

Tasks now log every stage and commit at debug level. In an 80 s run at 2M events/s on the 32-vCPU machine (6c523cd):

| | median | p99 | maximum |
| --- | --- | --- | --- |
| longest stage | 43 ms | 180 ms | 251 ms |
| worker's collection pause | 13 ms | 109 ms | 109 ms |
| commit | 12 ms | 213 ms | **3,530 ms** |

The slow commits of all four tasks ended in the same second. In that interval the kernel wrote 585 MB/s, and 15% of the
machine's time was I/O wait. The kernel flushes hundreds of partitions' dirty pages together, and the broker blocks
until the disk has taken them.

## Options

Each row is one run.

| brokers on one disk | compression | disk, MB/s per 8 s | commit p99, maximum | latency p99 per 2 s, after warm-up |
| --- | --- | --- | --- | --- |
| 1 | none | 82 to 585 | 213, 3,530 ms | 0.4 to 4.5 s |
| 1 | lz4 | 24 to 188 | 156, 223 ms | 0.4 to 0.7 s |
| 3 | none | 218 to 1,093 | 5,632, 5,742 ms | rising to 24 s |

lz4 became the default (4737edd). It is not free: in a profile it took 11% of the worker's CPU time. A compressor that
knows the record boundaries, and matches only against the previous record, was estimated to save half of that. It was
not built, because it would replace a library with our own codec for a gain of about 5%.

## The broker's collector

With G1 and a 1 GB heap, the broker paused 536 times, for 2.9 s in all, while it took 100M events and their results. With
the parallel collector, 4 GB and lz4, it paused 33 times, for 0.25 s. The three changes were not separated.

## A second look

The library takes 13 to 16% of the main job's worker in steady state, and 19% with JSON. That is 55 to 75 ns for a row of 37 bytes.

**No compression.** In one pair of runs on 60 million preloaded events, the worker's second half fell from 1,480 to 1,340 ns per event. The
one broker, with its log in memory, rose from 870 to 1,010 ns over the whole run. Three replicas would pay more, and so would any disk. So the
default stays. For the same reason, skipping compression only while the worker has a backlog was not built: it would improve the
workers' figure and not the cluster's.

**A compressor without a search** (897b461b, removed by 0a617be0). Unlike [the first one](record-path-speed.md#the-compressor-is-removed), it compares a
record with the last one of the *same length*, in segments of 64 bytes, so it also suits windows, doubles and JSON. These are ns and bytes per row
for blocks recorded from `bench-graph`, as the best of several passes in the cache, from the prototype:

| results | raw bytes | library, Zen 5 | this, Zen 5 | library, Zen 3 | this, Zen 3 |
| --- | --- | --- | --- | --- | --- |
| `standard.sql` | 36.7 | 54; 19.8 | 28; 21.7 | 55 | 34 |
| mix 1 | 61.6 | 73; 25.9 | 46; 27.8 | | |
| mix 5 | 40.0 | 69; 27.1 | 33; 30.8 | 78 | 54 |
| payments | 40.4 | 66; 23.4 | 33; 27.7 | | |
| `standard.sql` as JSON | 138.3 | 129; 30.7 | 70; 48.6 | 143 | 127 |

Adding the key's length to the choice of the earlier record took JSON to 41.9 bytes. Extending matches across segments saved 3 more, for 11 ns. Listing
all matches without branches before writing them was 10% slower.

I trusted the Zen 5 figures, and expected 7% of the worker. On Zen 3, with four clusters side by side, compression took 7.9 to 8.9 s of samples against 9.0 and 9.1,
and 15.4 and 15.6 against 15.8 with JSON. A likely reason is that it trades mispredicted branches for instructions, which a busy sibling vCPU makes
dearer. One percent does not pay for 8 to 36% more bytes and a codec of our own.

## Off the task threads

A writer compressed a whole commit on its task's thread, so the next step of every task waited for it. It now runs on a thread of the Kafka client, while the
request that begins the transaction is under way. The sink releases a chunk's page when it has been copied, and not when the commit ends, so no more output is in memory.
The client's virtual threads would have needed no pool, but nothing preempts one, so on a node with one core the fetches would wait instead.
Its own gain was not measured. The main job now spends 0.45 cores on that thread, and 1.49 on its tasks.

## A compressor that compares whole records with vectors

The library was still the largest single item of the main job: 190 of 1,050 ns per event, and framing took 39 more. Both earlier attempts compared
eight bytes at a time. This one takes three passes over a block of 64 KB, none of which branches on the bytes:

1. `RecordFramer` copies each record with one 64-byte vector, and notes where it starts.
2. `MatchFinder` compares it with the last record of the same length and key length. The result is a bit mask, from which shifts remove the runs below six bytes.
3. `SequenceWriter` turns each run into a sequence with two table lookups and one vector copy.

### Which record to compare

These are bytes per row (sequences per row) on results recorded from `bench-graph`, from a model of the output size. The shortest match is 6 unless stated.

| results | framed | library | predecessor | same length (kept) | the same, from 4 bytes | best of the two | both at once |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `standard.sql` | 35.0 | 18.0 | 20.2 | 20.1 (1.9) | 19.1 (2.9) | 20.1 | 20.1 |
| the same at 100,000 events/s, with more bars | 40.2 | 22.4 | 31.0 | 28.9 (1.5) | 28.2 (2.1) | 28.9 | 28.9 |
| mix 42864 | 54.5 | 19.7 | 26.5 | 23.4 (2.3) | 22.4 (3.1) | 23.3 | 23.4 |
| mix 5 | 39.8 | 26.5 | 30.7 | 29.3 (2.4) | 28.9 (2.7) | 29.3 | 29.3 |
| payments | 35.7 | 21.4 | 30.3 | 26.6 (1.4) | 25.9 (1.8) | 26.3 | 26.3 |
| `standard.sql` as JSON | 118.3 | 26.1 | 34.0 | 29.2 (4.0) | 29.2 (4.0) | 29.2 | 29.2 |
| mix 1 as JSON | 146.7 | 41.1 | 62.9 | 53.7 (4.6) | 53.4 (4.6) | 52.2 | 52.9 |

A second candidate, by the hash of the key or aligned at the record's end, gained at most 1.6 bytes.

### Time

Ns per row on a shared Emerald Rapids VM, as the best of five passes from memory. The library needs the same framing in addition.

| results | framing | comparing | writing | library |
| --- | --- | --- | --- | --- |
| `standard.sql` | 6.4 | 6.3 | 9.5 | 58 |
| with more bars | 8.5 | 7.6 | 9.1 | 84 |
| mix 5 | 8.1 | 6.3 | 13.6 | 75 |
| `standard.sql` as JSON | 19.0 | 12.9 | 21.6 | 125 |

| variant of the last pass, on `standard.sql` | ns |
| --- | --- |
| arithmetic for the tokens, and a call in the loop for long literals | 11.9 |
| the same with `Unsafe` and no range checks | 11.4 |
| listing all runs without a branch first | 12.9; 13.0 with AVX2 |
| tables, and no call in the loop (kept) | 9.5 |

I expected range checks to matter, and they do not. In the worker, framing and compression fell from 229 to 100 ns per event. The broker used 0.71 and 0.74 cores
at 1.44M and 1.61M events/s, in one run each, so the larger batches cost it nothing measurable with one replica in memory.

**The library stays where it saves a fifth of the framed bytes.** It takes about 1.3 ns per such byte, and I price a stored byte at 6 ns: the 3 ns of the
[second look](#a-second-look) for one broker, doubled for three replicas. Each topic compresses one block in 65 with both. The generator and other appenders
always use the library, so the benchmark's input is unchanged.

### Where it runs

The plan was to finish record batches where the rows are computed, and to let the writer concatenate them. Kafka prevents that twice:

- A produce request has at most one batch per partition, and five requests are in flight. With 32 shards and four steps per commit, a partition would get 128
  appends instead of one.
- Each record has its offset within the batch, inside the compressed bytes, and a broker recompresses a batch whose offsets are not consecutive. Leaving them as
  literals to be patched needs a fixed width. That is a varint which is not canonical, and 2 more bytes in each row.

So the writer builds the batches, as work items of about 1 MB on the pool. Each block goes straight into the request's direct buffer, and its checksum is taken while it is in the cache. The
header's checksum is combined with it when the sequence number is known, which took the client's thread from 8.5 to under 1 ns per event and added 2 to the items. A standby, which discards its rows, compresses nothing.

A chunk for another worker is compressed by the shard that encoded it, with the same compressor and without framing. The writer's item decompresses it. That second compression was not timed by itself.

### A regression that only the profile showed

When a task became a whole worker, local chunks no longer passed through the message path, which was what returned their arrays to the pool. The main job
allocated all of them again: 16 ns per event to clear them, and 8 to 100 ns of garbage collection, depending on how long commits took.
