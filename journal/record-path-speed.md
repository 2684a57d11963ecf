# CPU time between Kafka's bytes and columns

## Problem

The main job cost 1,184 ns per event against a goal of 1,000. Of those, 184 were lz4, 176 the Avro codecs, 112 record batches
and the Kafka client, and 63 readers and steps. The aim was to remove 150.

## Method

The 8-core AMD EPYC VM was shared with other builds, and the same code varied by 50% between runs. So the variants run in one
JVM, each in a class loader of its own, and take turns every few dozen milliseconds. Figures are thread CPU time, as the sum of
each step's best pass. Compare only within a row.

## Result

One profile per build of `bench --preload --duration 20s --workers 1 --threads 2`, with all processes on two cores. It covers
the worker's whole life, in ns per event. The later run compared 1,146,260 rows of 12 queries with the reference, and they were equal.

| code | 99210c3 | 03df332 |
| --- | --- | --- |
| decompressing, decoding and classifying source records | 187 | 117 |
| framing and compressing results | 181 | 121 |
| encoding and routing results | 123 | 92 |
| Kafka client threads, unchanged | 85 | 89 |
| whole worker, including changes to the operators | 1,868 | 1,494 |

The first three rows fell by 161 ns. These are single runs an hour apart. The ratios of the alternating measurements below
give about 150 ns for the same rows.

## Compression

A third of the results come from one query, and nearly all are grouped by key and ordered by time. In a sample of moving
averages, 82% of the records had their predecessor's length and repeated exactly two parts of it: a prefix, and the high bytes of
the time. `AdjacentRecordCompressor` therefore compares a record only with its predecessor, and writes LZ4 sequences straight from
the encoder's bytes, without a framed copy or a hash table. [An earlier entry](output-compression.md) rejected that design for an
estimated gain of 5%. The gain is indeed about that, and it was the largest one left here.

Prototypes, on moving averages of 34.5 bytes with their framing. Each pair is from one run:

| variant | library, ns per row | variant | bytes per row, against 18.16 |
| --- | --- | --- | --- |
| framed records in the cache: the library with acceleration 4 | 41.5 | 34.8 | 19.47 |
| comparing and emitting in one loop | 41.5 | 29.6 | 19.29 |
| a bit mask per record first, so that branches resolve early | 41.5 | 22.6 | 19.29 |
| a further pass that lists the matches without branches | 41.5 | 24.6 | 19.29 |
| from memory, with framing: masks, and one general loop that also frames | 55.2, 49.4 | 31.6, 23.5 | 19.35 |
| a loop without calls for records with two matches (kept) | 62.6, 47.9 | 25.6, 20.1 | 19.46 |

It is poor for window results, whose key changes in every row: 42.8 bytes against the library's 31.7. So one record in a hundred
goes through both compressors, and a topic stays with the library while the other is over 12.5% larger. The first version sampled
single blocks. A test with chunks of 150 records then came out 25% larger than with the stock client, because the library gains
from merging such chunks. A sample now spans all that the library compresses together.

The whole `BatchEncoder`, on results recorded from `bench-graph` (aa06166):

| results | ns per row | bytes per row |
| --- | --- | --- |
| `standard.sql`, two runs | 55.4 -> 30.7, 59.5 -> 33.0 | 19.61 -> 20.75 |
| the same as JSON | **106 -> 113** | 24.94 -> 24.94 |
| sensors | **60 -> 64** | 17.40 -> 17.56 |
| payments | **70 -> 74** | 22.86 -> 23.02 |

The last three rows pay for a separate pass that finds the records' boundaries. A prefetch loop before it gave 127 -> 119 for JSON
and 32.5 -> 32.3 for the main job, and was not kept. Acceleration 4 would take window rows from 103 to 64 ns, but makes them 11% larger.

A trap in measuring: outside the system class loader, `LZ4Factory.fastestInstance` silently returns the Java implementation,
which made the old code look twice as slow. Workers use the native one.

## Reading

Strings were 76 of the reader's 187 ns: a hash of two multiplications, and three dependent cache misses per lookup. The reader now
decodes up to 256 records at a time, and looks strings below 16 bytes up in a direct-mapped cache with one or two words per slot.
Rows after a late or rejected record are moved up within those 256.

These times per record run from an lz4 batch to rows in the `RowBuffer`, without watermarks and sampling:

| variant | trades | trades as JSON | sensors, no strings | payments |
| --- | --- | --- | --- | --- |
| 256 records at a time, and a cache for strings below 8 bytes | 118 -> 85 | 261 -> 214 | **95 -> 117** | **191 -> 214** |
| the same, with Avro decoded a column at a time | 111 -> 90 | | **105 -> 124** | |
| a record at a time, index in a register, cache below 16 bytes, short-varint path in the cursor (kept) | 118 -> 84 | 261 -> 216 | 95 -> 83 | 191 -> 117 |

The three changes of the last row were not measured apart, but sensors has no strings, so it shows the first and the last.

I guessed that a record's fields wait for each other's lengths, and that a loop per column would hide that. It was slower in the same
run, 90 against 80 ns. It is in b824228, and 5550a2e removes it. I also suspected that the VM makes loads wait for the addresses of
earlier stores. A C loop took 0.7 ns per iteration either way.

The cache costs up to 1 MB per string column and reader, or 2 MB if a string has 8 bytes or more. Columns of longer strings pass through
it without any hit, which was not measured.

## Encoding

The compiled loop that appends one decimal to a shared prefix had about 170 instructions per row, a large part of them spills.
These are profile samples of `ResultOutput` in one task with 500,000 events/s and 10,000 symbols. All checksums were equal.
Treat 5% as noise.

| variant | `standard.sql` | as JSON | `firehose.sql`, 40,000 events/s |
| --- | --- | --- | --- |
| loops written by hand for this schema, as a bound | 1,132 -> 875, 693 -> 566 | | |
| no call in the loop: it returns when a buffer is full | 1,040 -> 1,069 | | |
| a column at a time in scratch regions (90818b9, removed by 03df332) | 892 -> 946, 703 -> 715 | 863 -> 1,030 | 544 -> 618 |
| the same, with a prefetch of the targets, the prefixes, or both | 703 -> 723, 726, 748 | | |
| one target per run of rows, no code for absent union branches, one store per decimal | 693 -> 653 | 770 -> 739 | 567 -> 561 |
| the same, in chunks of 64 rows instead of 256 (kept) | 693 -> 601 | 770 -> 745 | 567 -> 546 |

In `firehose.sql`, the part that completes prefixes rose from 232 to 275, probably because its runs of one partition are short.
C2 took 845 ms for the `formats` package before, 579 ms with a column at a time, and **1,075 ms** with the kept variant, in one run each.

## What remains

- The library still takes 38 ns per event, mostly for window results.
- Classifying a decoded record costs about 15 ns, and could become a few loops over arrays.
- The Kafka client and the gathers before the encoders are unchanged. In one run, about a quarter of C2's elapsed time went to code that
  runs once per request, such as `NetworkClient.poll`, much of it after the last event. Keeping that code out of C2 was not tried.

## The compressor is removed

`AdjacentRecordCompressor` was built on the moving averages of `standard.sql`. The mixes' rows have doubles and long decimals, and little in
common with their predecessors. Here every step's results from `bench-graph` (two tasks, 500,000 events/s) pass through each `BatchEncoder` in turn, from a
cold cache, in one JVM on a 32-vCPU AMD EPYC VM with all cores busy. The figures are ns and bytes per row, from one run.

| results | both compressors (f670ea0) | the library alone (kept) | acceleration 3 | acceleration 8 |
| --- | --- | --- | --- | --- |
| mix 1 | 100; 25.5 | 90; 25.5 | 74; 27.1 | 70; 28.6 |
| mix 2 | 103; 26.5 | 92; 26.5 | 88; 27.2 | 73; 32.0 |
| mix 4 | 106; 27.1 | 95; 27.1 | 83; 29.0 | 73; 34.4 |
| mix 5 | 96; 26.6 | 91; 26.6 | 80; 27.3 | 55; 33.4 |
| mix 6 | 80; 21.2 | 81; 20.6 | 74; 21.9 | 67; 23.6 |
| mix 5 as JSON | 231; 41.5 | 212; 41.5 | 189; 43.5 | 168; 48.9 |
| `standard.sql` as JSON | 203; 33.3 | 171; 33.3 | 166; 34.7 | 168; 38.0 |
| `standard.sql` | 70; 22.2 | **98**; 21.1 | 90; 22.3 | 78; 25.0 |

Equal sizes show that four of the five mixes never chose it, and only paid for its separate pass over the records. `RecordFramer` now
frames in one pass. **The main job loses about 75 ns per event**: its worker took 96.8 and 100.0 CPU-seconds for 60 million events, against 92.5 and
97.4 in simultaneous runs. Its output is 5% smaller.

Acceleration was rejected again. It saves 20 to 40 ns per event, adds 3 to 7% to every replica's disk and network traffic, and needs native state that must be closed.

In a second run, blocks of 256 KB were no faster: 97 against 92 ns for `standard.sql`, and 161 against 146 as JSON. Neither was reusing the library's
hash table. Without compression, `standard.sql` takes 22 ns and 37.4 bytes per row, so lz4 costs the main job about 190 ns per event and saves 44% of its bytes.

## Reused arrays, and classification in loops

The main job had become 13 to 19% less efficient than 8f81eaf. A profile of its first 60 million events had the JIT compiler at 24%, lz4 at
11%, and no other method above 3%. These are seconds of samples in side-by-side runs on Zen 3, of about 80 in all for Avro and 105 for JSON.
Each change has a stage of its own, so the profile separates them.

| change | stage | before | after |
| --- | --- | --- | --- |
| Records to which no special rule applies are accepted in loops over their columns (e75e7017) | readers | 3.2, 3.4 | 2.2, 2.0 |
| The sink returns the arrays of results to a pool (bcb4dc77) | garbage collection | 1.6, 1.2 | 0.8, 0.8 |
| | that and steps, with JSON | 8.1 | 5.1, 5.6 |
| Framing copies whole words | framing | 2.6, 2.5 | 2.2, 2.1 |
| [Limits on inlining](start-up-cost.md#limits-on-inlining) | JIT | 18.5 | 11.3 |
| [A second compressor](output-compression.md#a-second-look), removed | lz4 | 9.1, 9.0 | 8.9, 8.1 |

I had expected reuse to need reference counts. A chunk has one owner at a time, so it suffices that the log writer copies it before it returns.

By themselves, a table of four digits and a fraction without a division took a JSON result from 77 to 67 ns. Reading short numbers and
UTC timestamps without the general parsers took a JSON trade from 198 and 184 to 159 and 154 ns. Protobuf shares both, but its
decimals are text and its times are nested messages, so it stays above 1.3 times Avro.

Steps of twice the rows gained 0 to 5%, and were not kept, because they double a backlog's latency and memory. Half the rows lost 3%, and half the batch size 4%.

**The main job is still slower than 8f81eaf**, by 6 to 15%. Two profiles of second halves, from different runs, differ by these ns per event: lz4 and
batches +83, the codecs +59, `OVER` +48, the exchange +10, garbage collection -11, readers -21 and the JIT compiler -68. The stages' gains above
add up to more than the whole run gained. The operators changed meanwhile too, and no commit was timed by itself.

## Each phase against its limit

Two profiles of the worker in the second half of `bench --preload`, with two pinned threads on a shared Emerald Rapids VM, in ns per event. Each is one run, scaled to that run's CPU time.
An event has 40 bytes of source record, 25 compressed, and 2.7 results of 37 bytes, 20 compressed. The limits are estimates, from 9 instructions per ns and 10 bytes per ns to and from the L3 cache.

| phase | eecf6710 | 6a77fe30 | limit | how the limit was counted |
| --- | --- | --- | --- | --- |
| decompressing the source | 19 | 19 | 15 | the library, at 0.36 ns per byte |
| [decoding](column-scans.md) | 80 | 57 | 27 | 20 instructions for each of 7 fields and 3 lookups, and 56 bytes to a cold chunk |
| classifying and buffering | 46 | 38 | 11 | 25 instructions, and 80 bytes from a cold chunk |
| encoding and routing results | 92 | 88 | 36 | 20 instructions for each of 12 fields that are not copied, and 92 bytes to a cold buffer |
| [framing and compressing them](output-compression.md#a-compressor-that-compares-whole-records-with-vectors) | 229 | 93 | 48 | 110 instructions per row, 92 bytes from the buffer and 54 to the request |
| the Kafka client, with record headers | 81 | 82 | 43 | a checksum and two copies per byte |
| **total** | **547** | **377** | **180** | |

Compressing checkpoints took a further 31 ns in the second run, because frames now keep their rows in pages. Half of the client's time is the kernel's `writev`.

Input and output are thus at 2.1 times their limit, and no phase has more than about 50 ns left to gain. These attempts gained nothing measurable, and were not kept:

| attempt | before | after |
| --- | --- | --- |
| one vector copy and one packed entry per shared prefix, in ns per suffix | 7.2 | 7.2 |
| 32-byte vectors in the compressor, in ns per row | 28, 31 | 31, 33 |

The loop that completes shared prefixes took one run of a result partition at a time, and the runs of rare keys have one or two rows. A chunk with short runs now chooses the
target for each row. With four partitions and a mean run of one row, a suffix costs 1.4 times as much as with long runs, where it cost 2.15 times. Its share of the main job was not measured.

Selecting a step's rows with vectors took `RowChunk.releaseRows` from 10 to about 5 ns. The gather that follows takes 12, which are the first reads of rows that have left the L2 cache.
Not tried: packing a result's numbers with vectors before the record loop, estimated at 8 ns, and receiving into direct buffers, at 4.
