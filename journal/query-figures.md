# Which query is expensive

With 300 queries in one shared plan, the console listed names in alphabetical order. Busy time was known per task, and every task runs every query.

| Option | Outcome |
| --- | --- |
| Divide the busy time by the planner's cost model | Needs nothing from workers, but the model prices every filter alike. It gave the regular expression below 0.86 ns per event. Not built. |
| Count rows per operator | Has the same fault. Not built. |
| A thread that samples the running operator | Needs a thread per worker and shared mutable state, and adds events to the simulation. Not built. |
| Read the clock around every operator call | The cost grows with nodes times batches, which is highest for large query sets. Not built. |
| The same in every seventh step | Chosen. `OperatorGuard` already wraps each call and knows its queries. With four steps per second, an even period would time all window ends or none. |

The cost of the timer was not benchmarked. By arithmetic, 1,000 nodes at two clock reads of 25 ns take 50 µs for a batch of up to 16,384 rows, in one step of seven.
Other steps pay two null checks per call.

A request to the tasks at each `SHOW QUERIES` would wait for a paused worker, which is when the statement is needed. So the figures travel in heartbeats,
and in only one of 16, because they have an entry for each query and task.

## Check

One run on a heavily loaded 8-core machine: two workers, 10,000 trades per second, `standard.sql`, and one query that applies `REGEXP_REPLACE` to every trade and emits nothing.

| | value |
| --- | --- |
| the added query | 21.5% of the CPU time, first of 301 |
| the next query | 4.1%. Ranks 2 to 5 changed between two readings, so differences of one point mean nothing there. |
| `state_bytes` of all queries | 102 MB, against 104 MB in `SHOW TASKS`, which is more recent |

In an earlier run the sum of the CPU figures was NULL shortly after a `CREATE QUERY`. A new plan began with an empty timer, which is the likely cause.
It now reports its predecessor's result until it has timed a step. Adding the two would understate a new query for minutes.

## Sorting in SQL

`SHOW QUERIES ORDER BY` would need a second grammar, and a table in `pg_catalog` starts a child process for each query. The coordinator already runs
`SELECT` over stored rows, so every list of `SHOW` became such a relation, with filters and `GROUP BY owner` included.

## Rules in release 0.4.0

| Column | Method |
| --- | --- |
| `estimated_cpu_percent` | The query's part of the busy time of all tasks in the last 10 s. Each task times its operators in every seventh step, with a half-life of one minute, and its whole busy time is divided in that proportion. Pauses of the process count as work, and a shared column counts for the first operator that reads it. |
| `state_bytes` | The size of its operators' state, in memory and on disk |
| `rows_per_second` | The increase of `rows` in the last 10 s |
| `latency_millis` | The clock time minus `committed_time`, which all queries of a dataflow share |

The time and state of a shared operator are divided equally among its queries, so dropping one frees less than its part. Standbys are not counted.
The first three figures are about 5 s old, and NULL until they are measured.
