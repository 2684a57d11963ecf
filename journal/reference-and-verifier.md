# The reference and the verifier

## Problem

Every claim of correctness rests on a comparison with the reference. It has to be simple enough to trust by reading,
yet compare 300 queries over millions of events, on a feed that may still be running, without holding the output in
memory.

## Comparing two streams

Only the third design was built. The others were rejected on paper, so they have no numbers.

| design | drawback |
| --- | --- |
| collect both sides by key | `firehose.sql` emits about 60 rows per event |
| a count and a hash per key | naming the differing row takes a second pass, and on a live feed the two sides end at different rows |
| a queue of unmatched records per key, on either side | memory is bounded only because an output partition is roughly in event order; the verdict does not depend on that |

"Nothing that is not final is committed" first seemed to need two passes on a live feed: one for what must be there, and
one for what may be. The order of the snapshots removes the second. The output ends are listed first and the source ends
afterwards, so all output below those ends derives from input that the pass reads.

One race remains. A lagging cluster can record a `DROP` at an event time that the snapshot treats as final. The verifier
therefore starts again, at most twice, if it finds a difference and the catalog has changed.

## Speed

The first estimate was about 30 µs of CPU per event for `standard.sql`. It was wrong by a factor of three. These runs
read 2M events (200,000 per second of event time) from a broker, and compute and encode the 8,060,340 rows of the 300
queries, with a 1.5 GB heap, the parallel collector and a flight recording. Other builds kept the load average of the 8
cores between 11 and 21, so the differences are rough. Only the first version was run twice.

| version | CPU-seconds: scan | operators | encoding | collector pauses |
| --- | --- | --- | --- | --- |
| first | 7.6, 6.5 | 208, 190 | 10.6, 15.5 | 31 s, 22 s |
| plus interned strings and decimals built from longs | 7.8 | 176 | 15.3 | 18 s |
| plus a direct path for a call with a constant second argument | 7.9 | 146 | 10.4 | 12 s |

The live state was 0.6 to 0.9 GB, so the heap was too small and the collector's time is a large part of each figure. The
rest of the profile is mostly hash lookups of window groups. Panes would remove many of them, but they are the engine's
technique, and a shared misunderstanding of them would go unnoticed. Queries share work only where their plans are equal.

A fixed number of queries per pass would suit either `standard.sql` or `firehose.sql`, but not both. So a pass starts
with all queries, and drops half of them whenever the heap is 60% full after a collection.

## Samples of long runs

A sample took 150 to 250 ns per source event on 32 vCPUs, so ten minutes at 2M events/s could not be verified in time. It also
compared as few as 49 rows. Every record was decoded and evaluated for every query, the stages waited for each other, and the
key that was always included was the first one read, so often a frequent one.

| version | events | seconds, on 32 vCPUs |
| --- | --- | --- |
| ffb12cd: keys drawn within a budget of rows; a cache from key columns to queries; scan, operators and comparison overlap | 100M | 14 in `bench`; 15 in a new JVM, using 212 CPU-seconds |
| 9255261: plus unsampled Avro records checked in place, and stateless operators in parallel chunks | 110M | 7 in `bench`; 11 in a new JVM with three queries, using 135 CPU-seconds |
| the same, for the unfiltered moving average, bars and hopping VWAP | 110M | 15 in a new JVM |
| later commits | 110M; 250M | 10; 14 in `bench` |

Each is one run with its own random queries, and the changes within a commit were not timed separately.

The first cache was a `ConcurrentHashMap` of boxed values. Its cache misses were 28% of a profile on a loaded machine. A
direct-mapped array of 64-bit hashes took 10% to 12%. I had also expected boxed decoding to cost about 300 ns and so to be
affordable, but the first version used 2 µs of CPU per event in all. `AvroScanner` is a second reader of Avro within the
reference. To keep that safe it only ever says "certainly valid", leaves every doubt to the decoder, and is fuzzed against it.

One query still runs on one thread, at 1 to 3 µs per sampled row. The smallest sample of a VWAP by sector is a whole sector,
so such a query without a filter sets the time of a long verification. JSON records are all decoded.

## DuckDB

One grammar yields each random query in both dialects. Windows become a range join with a list of all windows, and exact
decimal division becomes integer arithmetic, so DuckDB repeats none of the reference's logic.

The comparison found no fault in the reference. Its one mismatch was a difference of types:
`COALESCE(SUM(x), 0.0001)` with a `DECIMAL(38, 0)` sum has scale 0 here, while the DuckDB text had narrowed the sum and kept
the fraction. Both dialects now narrow it. The generator also showed that the parser refuses a parenthesized first
argument of `POSITION`, and now avoids that form.

## Beside the feed

Verification took 8 minutes after an 11-minute run, and 30 minutes at 10M events/s are more than the brokers' disks hold.

| Option | Outcome |
| --- | --- |
| Verify intervals of event time separately | Rejected. A frame or a daily window needs all earlier rows. |
| Apply each statement to a running comparison | Rejected. Every version, failure and gap rule would need a second, incremental form. |
| Extend the snapshot while the definitions stay the same, and otherwise begin again | Chosen. The rules stay as they are, and only the scan and the offsets grow. |

The source trails the catalog by one poll, because a reader may still record an advance or a lead for the newest records. One that arrives later is detected, and restarts the comparison.
Results are read as they arrive: a sparse sample would otherwise have read its whole topic after the run.

The main job at 1M events/s for 100 s with `--retention 30s`, on 8 shared cores: 10M rows of six queries were compared, and the verification ended 2 s after the output. The whole `bench` process used 2.3 cores.
