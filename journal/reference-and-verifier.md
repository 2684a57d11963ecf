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

## DuckDB

One grammar yields each random query in both dialects. Windows become a range join with a list of all windows, and exact
decimal division becomes integer arithmetic, so DuckDB repeats none of the reference's logic.

The comparison found no fault in the reference. Its one mismatch was a difference of types:
`COALESCE(SUM(x), 0.0001)` with a `DECIMAL(38, 0)` sum has scale 0 here, while the DuckDB text had narrowed the sum and kept
the fraction. Both dialects now narrow it. The generator also showed that the parser refuses a parenthesized first
argument of `POSITION`, and now avoids that form.
