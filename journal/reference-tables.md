# Large reference tables that change often

## Problem

Each change copied the table on every node and rebuilt every graph. With 2 million rows, a cluster took one `UPDATE` in six seconds, `COPY` stopped at 32 MiB, and
no version was ever freed. Threads of one worker now also run different steps at once, so they need different versions at once.

## One storage for all versions

| option | outcome |
| --- | --- |
| A persistent hash trie | Rejected without a trial. A lookup would follow several pointers per row. |
| A base with a delta per version | Rejected without a trial. A lookup would probe twice, and each merge would copy the table. |
| Append-only rows, in which a version is an end row, and each row links to the previous one of its key | Chosen. The newest version costs one probe, and readers take no lock. |

A change is recorded with its event time and costs no graph: a step ends at that time, and each lookup asks for the version of its step. Changes that wait
share one hold and one catalog transaction. A large change is staged in parts, and becomes visible with the last one.

Old versions are freed by a catalog change that every node applies as a copy of the live rows. It records the time below which a start is refused, and spares what a checkpoint or a suspended query needs.

| 2 million rows, 100,000 events/s, the whole cluster on 8 cores of a shared machine; two runs | changes/s | highest delay |
| --- | --- | --- |
| 1 client | 109, 182 | 0.8 s |
| 4 clients | 410, 409 | 0.8 s |
| 8 clients | 714, 789; half as many in the first seconds | 0.9 s |
| 16 clients | 992, 1,059 | 0.9 s |
| 32 clients | 1,455, 1,521 | 1.0 s |

Each client waits for its commit, and a transaction of the catalog takes about 5 ms, so the rate follows the number of clients. Waiting 2 ms for the clients of the last
transaction to return did not raise it measurably. `COPY` of those rows took 11 s, with delays of at most 1.1 s. The output equalled the reference.

A query that only looks up 40,000 symbols and filters took 12 and 15 ns per event in the graph, against 10 and 10 in 0.3.0. Other changes to the graph lie between them, and the cause was not isolated.

## Joins on any condition

A join that does not determine the primary key is a `TableJoinNode`, and so are `EXISTS` and `IN`. The planner treats it as a union with one input, which already has
what repeated rows need: the order travels in columns, and later operators merge by them. The primary key is one of those columns, so the join itself sorts nothing.

`SecondaryIndex` is a list of immutable runs over row numbers. A run serves every later version, so the index of the next version adds one small run, and all threads share it.
Ranges are compared as doubles with a margin, and the exact condition is evaluated for each candidate. The index is therefore only an optimization, which the reference
does not have. `NULL AND error` is an error, so a NULL bound excludes nothing if the condition can fail.

| 2 million trades/s, graphs alone on one thread, without decoding; single runs | ns per event |
| --- | --- |
| `LAG` of the price with a filter | 106 |
| the same `LAG`, joined with 100,000 alerts whose level it crosses | 228 |
| one-second bars, joined with 1,000 funds of 500 holdings and summed | 75 |

## Rows from a topic

The leader reads the topic, and records each batch as an ordinary change with its offsets, in one transaction. Workers that read the topic themselves would need a watermark for it, and its retention would bound every replay.

| problem | choice | rejected |
| --- | --- | --- |
| A tombstone has only a key, in any encoding | Decode it as the primary key, and check on every upsert that this gives the row's key | Storing each row's Kafka key, which needs a second index |
| An invalid record | Skip it and report it | Stopping, which makes every other row stale for one bad record |
| Compaction removed a tombstone before it was read | When unread offsets are missing, delete the rows whose keys the topic lacks | A reload, which would show old values until it ends |
| A statement restarts if any table's rows change | A table with a topic is exempt, in both directions | One queue for both, which a slow statement would block |

With the whole cluster on 3 cores of a busy machine, `CREATE TABLE` read 2 million JSON rows in 17 s. The table then took 5,000 changes a second, a tenth of them tombstones, beside a join of 5,000 events a second.
A change was visible after 0.19 s in the median and 1.2 s at most, and the output equalled the reference. That is one run of 30 s.

## Changes at a stated time

Versions are ranges of one append-only storage. A future change in it would make every earlier change copy the table, all day before a split. `ChangeSchedule` keeps such changes beside the storage, and the first
step that needs one appends it. An ordinary edit whose time turns out to lie after a scheduled change is computed again, because it has read the rows without it.

## What remains

1. The index uses the terms of `ON` only, and no `OR`. The cost model assumes one match per row. The join does not yield within a step, and its index is not counted as memory.
2. A table join gives up the stream's exchange that other queries share, and forces a merge before the output, also for `EXISTS`, which repeats no row.
3. `EXISTS` on stored rows needs the primary key. `NOT IN` refuses a nullable column.
4. The simulation's random lifecycles have no table joins; `FrequentChangeTest` has one scenario with a crash and a replacement.

## Rules in release 0.4.0

A change applies from the first event time that none of the table's queries has processed, which `DESCRIBE` shows. A query that is catching up counts with the time that it is catching up to, for which the statement may have to read its source. A query that has lost its source counts with the current time.
The change includes any earlier one that was deferred into the future for a query that has since been dropped, and waits until such a query has ended.
While no query reads the table, a change applies from the beginning.

Concurrent changes share one transaction. The catalog keeps the rows that a replaced definition joined, for `bullpen verify`, until the query is dropped.

Every node holds one copy of all reference tables in its heap, with the earlier rows of each table that a query joins. A row takes 4 or 8 bytes per value, about 30 for its key, and the bytes of its distinct strings.
It counts three times that, and one table can take 2,000 MiB. An [index](../docs/sql.md#reference-tables) for another join adds 4 to 50 bytes per row on each worker, which are not counted.
When the earlier rows exceed both 128 MiB and twice the current ones, or the room that is left, their older half is freed, except those that a checkpoint or a suspended query needs.
