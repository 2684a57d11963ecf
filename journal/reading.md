# Subscriptions and previews

**Problem.** Analysts read results and try queries beside 300 running ones, and none of that may slow a dataflow or
exhaust the leader's heap. The alternatives below were rejected by reasoning; only the chosen ones were built.

## Where subscribers get rows

Pushing rows from the sinks needs a queue per subscriber, and a rule for when it fills. Reading the result topic needs
neither: the topic is the queue, and the cursor fetches when the socket has room. The first version fetched and decoded
once per subscriber; now they [share one reader](fan-out.md).

A resume position could be an event time or a vector of offsets. Result records need not contain their event time, and
many share one, so it is offsets, in an extra column of every row. The first draft identified only the topic. Reading
the replacement code showed that a replacement may change the columns, and Avro would then read a `DECIMAL(2, 1)` of
1.5 as a `DECIMAL(3, 2)` of 0.15 without any error. Such reads are refused, and a position also identifies the schema.

## How much a preview reads

| option | outcome |
| --- | --- |
| A fixed number of the last records, sorted in memory | At 2 million trades/s, 262,144 records are 0.13 s, less than any window. Partitions with different rates also cover different times, so sums would be silently too low. |
| Follow the live stream until `LIMIT` is reached | Never returns on an idle topic, and takes an hour for hourly bars. |
| Search each partition back to a common event time, then stream in steps | Chosen. Memory is operator state plus the rows above the watermark, whatever the span. |

The search doubles its distance, so it reads at most twice the needed records. A step is at most one slide long, since
one final step would hold every remaining result of a day-long `CUMULATE` at once.

## psql's catalog queries

They use joins, arrays, regular expressions and `regclass`, which the binder has no other use for. They are recognized
by their select lists instead. psql treats an OID as text, so a name serves as one. This ties the code to psql's
wording, which `ClientDriversTest` checks with the real program.

## Cost per construct

`SqlCostBenchmark` was written to find per-row costs that grow with the frame, and found none proportional to it. For
frames 1,000 times as long, `COUNT(DISTINCT)` went from 169 to 396 ns (`ROWS`) and from 269 to 505 ns (`RANGE`). Cache
misses in its larger sets are the likely cause; it was not profiled. The costliest constructs that do not depend on the
frame were `STDDEV` over a frame (394 to 621 ns) and `CAST` of a decimal to `VARCHAR` (419 ns), on a heavily shared
machine. [The earlier measurements](earlier-measurements.md#sql-constructs) have the table.

## Aggregates over stored rows

In a walk through an analyst's day with psql, the first statement after `\copy` failed: `SELECT COUNT(*) FROM symbols`
asked for a window. So did any `GROUP BY`, `DISTINCT` or join on committed results.

| Option | Outcome |
| --- | --- |
| Aggregate boxed rows in the coordinator | A third implementation of exact sums, variance and overflow. Not built. |
| Call the reference executor | It holds all rows in memory, and would become part of the product it checks. Not built. |
| Run the whole plan as a dataflow in which all rows lie in one window | A window without rows has no result, but `COUNT(*)` of nothing is 0, also inside a subquery |
| Run each join or aggregation as its own dataflow, between cursors | Chosen. The cursor supplies the row for an empty input. |

## Functions as abbreviations

The same walk missed `LEFT`, `LPAD`, `SPLIT_PART`, `TRUNC` and a way to filter by time of day. The binder expands them to
existing primitives, so the engine and the reference need no new code. They then share the expansion too, so only DuckDB
and literal examples check it. The random test missed one fault that a literal showed: `x - MOD(x, unit)` loses a digit of
scale at 38 digits, and rounded `TRUNC(1.999999999999999999, 18)` to 2. The cost of this design is that some arguments must be
literals, and that `SPLIT_PART` doubles in size with each part.

## Two scanners

`TopicScanner` and `PartitionScanner` look alike, and were left apart. One fetches many partitions at once, checks the
topic ID, and gives up behind an open transaction, which suits a statement. The other must wait for every transaction,
which recovery relies on. They have a three-line loop in common.

## Rules in release 0.4.0

| Limit | Value |
| --- | --- |
| Open readers | half of the coordinator's heap less the [indexes](../docs/indexes.md#storage), at the size of the rows that a statement reads from an index, 144 MiB per `EXPLAIN RESULT` or `COMPARE QUERY`, 96 MiB per preview, time range or join by a primary key, 32 MiB per Parquet file, 32 MiB per sort of results and 2 MiB per other `SELECT` of results and per query with subscribers, 32 KiB per subscriber and 256 bytes per value in its filter, at most 128 MiB of cached results, 128 bytes per row of a scanned reference table and its text once, a copy of each joined reference table, results of system tables above 64 KiB, and more as sorts and aggregations grow |

As in a standing query, an `ASOF` result or an unmatched row of a `LEFT JOIN` waits until the watermark of every partition of the right input has passed the join's upper time bound.
The preview starts before that watermark, and a notice names the partition that is furthest behind. So an empty partition withholds all such rows, until it gets a record or a heartbeat.
If the stream has an `'idle-timeout'` and no standing query, a partition counts as idle once it is that far behind the highest watermark. A preview with these joins or with `GAP_FILL` reads its records twice.

A condition on the event time that gives no [range](../docs/inspecting.md#time-ranges), such as `HOUR(ts) = 9` or `symbol = 'A' OR ts < ...`, fails
with `0A000`; add a bound with `AND`. A preview may compare two times of its streams with each other.

| Schema | Tables with rows |
| --- | --- |
| `information_schema` | `schemata`, `tables`, `views`, `routines`, `columns`, `table_constraints`, `key_column_usage` |
| `pg_catalog` | `pg_class`, `pg_attribute`, `pg_type`, `pg_namespace`, `pg_database`, `pg_constraint`, `pg_index`, `pg_proc`, `pg_roles`, `pg_settings`, `pg_tables`, `pg_views` |
