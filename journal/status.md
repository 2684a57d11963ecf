# A status that names the cause

## Stalls

Every failure stops some watermark, and the status looked only at watermarks. With Kafka down it reported a partition as "read to
its end", from an end offset that was as old as the outage, and advised `ADVANCE WATERMARK`, which would have made records late.

Waiting for a Kafka error does not help, because the client retries for much longer than an operator waits. So the status uses
silence: the age of the coordinator's last catalog fetch, and of each task's unanswered fetch and commit. The fetch threshold halves once a
partition counts as stalled. With equal thresholds, the watermark's timer would expire first and show the wrong advice for a moment.

The console had the same fault in the browser: it reported a failed request, but a paused coordinator neither answers nor fails. A timer now
marks the page. Aborting the request would also work, but would queue a new one at the paused process every few seconds.

## Row counts

| Option | Outcome |
| --- | --- |
| The offsets of the result topic | They include transaction markers and aborted rows. Not built. |
| The leader adds up the last heartbeats of each generation | Misses the commits after a lost worker's last heartbeat, and starts at 0 with each leader. Not built. |
| Counts in the checkpoint | Exact, but the total falls at a recovery and climbs back during the replay. Not built. |
| Each writer stores its counts in the position record of the same transaction | Chosen. Exact, and a recovery already reads those records. Each grows by one entry for every query for which that task has written rows. |

Between the loss of a worker and the next generation the true sum is unknown. Showing NULL would break scripts, and a lower number
would look like a counter reset to Prometheus, so the leader keeps the last complete reports.

## Remedies that run

The advice for a stall ended in `ALTER TABLE trades ADVANCE WATERMARK`, a syntax error. It named only partitions with exactly the lowest watermark, and two paused
producers rarely have the same one. The statement is irreversible, so its time matters:

| Time | Outcome |
| --- | --- |
| The clock | Makes the records of healthy partitions late, and during a replay of history all remaining records. |
| The highest watermark, with one statement per partition | Up to one statement for each of 64 partitions. |
| The lowest watermark of the partitions that are not silent | Chosen. One statement per table, which changes no healthy partition. |

If all partitions are silent, the time is the next whole minute, which closes the usual windows and bounds the loss.

A remedy is a separate field of a problem. Finding SQL in the message was simpler, but messages quote rejected records, so a producer could have placed a statement in the console.

## Missing workers

The leader remembers every worker that it has heard from, so "1 of 2" would also have followed each deliberate scale-in. A worker whose last heartbeat said that it
was draining is therefore omitted. The list is not stored, and a new leader does not know of a worker that failed before its term.

## Resuming a live view

The last row's position is not enough: a subscription from `LATEST` that loses its connection before its first row would skip the outage. Repeating the
script would also repeat a `CREATE QUERY` before the `SUBSCRIBE`. So the server first sends that one statement and its start position.

## Rules in release 0.4.0

`detail` names the first cause of a `stalled` query in this list, and then everything else that applies:

| `detail` | When |
| --- | --- |
| Kafka has not answered the coordinator | after 3 s. Once the coordinator gives up its leadership, statements fail with this message. |
| the coordinator was paused or overloaded | instead of the above, until Kafka first answers after the pause |
| a worker is [slower than the others](../docs/scale.md#slow-workers) | also while the query is `running` |
| a worker is paging; a query takes most of the time; one worker is far busier than the others; too few cores; the network | the first that applies, if steps take over 1 s or a backlog does not shrink, and tasks compute or exchange for 70% of the time. Also while the query is `running`. |
| Kafka has not answered a fetch, or completed a commit | after 2 s, with the slowest broker. While the query is `running`, if commits or requests take over 1 s. |
| partitions have held the output | after 2 s, with the reason: a record dated in the future, only rejected or late records, unread records, or a silent producer |
| records went to the rejected or late topic | more than 1% of the last one to two minutes |
| has lost rows to evaluation errors | for five minutes after an error |
| emits nothing before a time | the query started within a window, and its first result is more than two minutes later. `CREATE QUERY` sends the same notice. |
| a join has dropped rows | see [joins](replacement-and-suspension.md#rules-in-release-040) |

A statement in `detail` runs as it is. For silent partitions it advances to the lowest watermark of the others. If all are silent, it advances to the next
whole minute, or to the current time if that is earlier. Their records with earlier times then become late.

A `failed` worker is not listed if it was stopped with SIGTERM, or ended while no coordinator led.

`SHOW HISTORY` has the `time`, `user`, `action`, `kind`, `name` and `detail` of each statement that changed something, including those of [`APPLY`](../docs/apply.md).
The actions are `create`, `replace`, `alter`, `update` (reference rows or a watermark), `drop` and `purge`. The catalog keeps the last 2,000 of each.
`incomplete_purge` is a `PURGE` that is running or was interrupted, so its topics may remain.

`detail` has up to 1,000 characters: the SQL of a query, view or function, or a summary such as a row count. It has no passwords, connection options or rows.
