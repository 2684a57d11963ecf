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
