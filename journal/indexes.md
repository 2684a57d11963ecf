# Indexes

**Problem.** The latest row of one symbol took a scan of the result topic, at 0.5 to 20 lookups/s. The target was 50,000/s with a p99 of 5 ms on
4 cores, and twice PostgreSQL's rate. [The earlier measurements](earlier-measurements.md#indexes-and-subscribers) have the figures.

## Where the rows are

| Option | Outcome |
| --- | --- |
| Operator state on the workers | Rejected by reasoning. It is ahead of the commit, moves with its tasks, and costs a second network round trip. |
| The heap of every coordinator, fed by the [shared reader](fan-out.md) | Chosen. It holds only committed rows, a standby answers at once after a failover, and the dataflow does not change. The size is limited by the heap. |

## Durability

| Option | Outcome |
| --- | --- |
| A compacted topic with one record per change | Rejected by reasoning. It writes every result a second time, and a restore takes as long as the broker's cleaner is behind. |
| Whole snapshots with their position, paced at 2 MiB/s | Chosen. The result topic is the log, so a snapshot is needed only before that expires or grows long. |

## Locks

With 1.5 million keys and 200,000 results/s, and the server, pgbench and the feed on the same 3 cores:

| Option | Lookups/s | p99 | Delay of the index |
| --- | --- | --- | --- |
| One fair read-write lock | 7,000 to 12,000 | 10 to 20 ms | up to 5 s |
| A lookup takes only the monitor of its key's segment | 41,000 to 74,000 | 4.2 to 6.4 ms | not recorded |

The likely cause is that each batch of the writer parked all event loops, and each of them had to be scheduled again before the next batch.
The price of the change is that a lookup of several keys does not see them at one position.

## The path of a lookup

Other statements go from the event loop to the session's virtual thread and back. A lookup is recognized from its tokens, and answered on the
event loop when the session is idle. What remains is mostly one `read` and one `write` system call, which PostgreSQL pays too, as does pgbench.

## Rules in release 0.4.0

The leader writes snapshots to the topic `bullpen.indexes.NAME`, which keeps the last two. A coordinator restores the last one, and reads the results after it. So rows
outlive the retention of the result topic.

A changed index is written again after one second per 2 MiB of all indexes, and at most once a second. It is written sooner when its results
pause, when a quarter of their retention has passed, and when a restore would replay more than four results per row and 2 million in all.

If results expire before a snapshot has them, because no coordinator ran for their whole retention, the index fails. Drop it and create it again.

`delay_millis` reaches about 400 while no results arrive.
