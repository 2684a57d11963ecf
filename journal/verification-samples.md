# What a sample must include

**Problem.** Keys were drawn within a budget of 0.2% of the source rows, so the symbol with 8% never fitted. It is the one key that
the engine splits. The unfiltered moving average was 1 of 300 queries, and was rarely drawn. One run passed on 569 rows.

| Option | Verdict |
| --- | --- |
| Every query's most frequent key, at any cost | The largest sector or venue is a far larger share of a 1.2-billion-row feed, at 1 to 3 µs per row on one thread. |
| The hot key for a prefix of the feed | It misses the faults and rescalings of a long run, which are the reason for that run. |
| One hot key for all queries, in full; other queries' most frequent keys up to 20 million rows | Chosen. The hot key's rows are decoded once, and each query has its own thread. |

A sample below 10,000 rows is enlarged instead of failed, because the output is not at fault. Queries are added before keys.

**A failure on the way.** With a 400 MB heap and 30 million events at 2 million per second, one of two runs ended with
`OutOfMemoryError`. The cause was not the hot key. To count keys in the first 50,000 rows, the sampler ran an ordered scan,
which boxes every row within the allowed lateness, 400,000 at that rate, and reads ahead. It now reads 16 unordered runs of each partition.
That also finds a key that is frequent only later in the feed.

The run that passed had only the unfiltered moving average: 3,263,284 rows in 89 s of user CPU time, on a loaded machine. Six
queries still exhausted 400 MB after the change, now in the comparison itself. The likely cause is that a feed this short admits the
most frequent sectors, and so a large share of its rows. A run with 1,200 MB was stopped after three minutes at a load average of 60.

## Rules in release 0.4.0

| choice | rule |
| --- | --- |
| queries | First an unfiltered frame by key, which has a result for every source row. Then at random, in turn from each family. A family has the same keyed operators and aggregate functions. |
| the hot key | Always, in every sampled query that has it. It is the most frequent key of the unfiltered frame, or else of the first query with a key. |
| another query's most frequent key | If it has at most 20 million source rows, or fits in `--sample-keys` |
| further keys with a known frequency | At random, until their rows make up `--sample-keys` of the source. If a query then has no key, one from the less frequent half. |
| other keys | Each with the probability `--sample-keys`. |

Frequencies are estimated from 50,000 rows, which are read at 16 evenly spaced offsets of each partition. A
small fraction is raised until it covers a million source rows or a tenth of them.

A sample must have 10,000 result rows, or be the whole output. With fewer, `verify` starts again with 4 times the queries,
and once it has all of them, with 16 times the key fraction.

A sample of `LATEST` [reads the source twice](changing-results.md#verification). If a table join follows `LATEST` without a horizon, the sample has all keys.

`verify --follow 10s` compares the output while a feed runs, and ends once no source has grown for 10 s. It trails the feed by about 4 s, and needs no record that it has passed, so
retention may be far shorter than the run. A change of a query, a stream's definition or a reference table makes it begin again.

One thread must hold a query's rate. So a sample includes a query's most frequent key only up to 200,000 rows a second, and the hot key gets no exception. A sample with few rows is not enlarged.
Several hosts can each compare other queries, with `--query`; each reads the whole source.

When its state fills 60% of the heap, `verify` postpones half of the queries to a further pass over the source.
`BULLPEN_JAVA_OPTIONS=-Xmx8g` sets the heap. A single query that fills it is compared in 4 to 64 passes, each over a part of its keys.
The state of one key has to fit, and so does that of a query with a join, a union or several keyed operators.

Retention must have kept the source from where the compared queries began, and their output from its first record. Otherwise
`verify` fails and names the topic; `--query` selects newer queries. Removed records that can precede those queries are only named as not compared, if no
expected record is missing: late and rejected records of input that no query needs, error records, and those of a `'topic'` whose keys are all compared.
Late and rejected records are compared wherever their source record is retained.
After a [recorded gap](../docs/manual/7-guarantees.md#if-source-records-are-lost), both count from the end of the gap, and
side outputs are required only for the records that arrived after the statement.
