# Bounding a worker's memory

`firehose.sql` had exhausted a heap of 2.5 GB. It writes 76 rows per event, so the first guess was uncommitted output.

All runs below had one worker with one thread and a 2 GiB heap, the default on a node with 4 GiB, on a preloaded log.
Each is a single run on a shared machine.

## The cause was state

The worker died in its third minute, while it compressed a checkpoint. A class histogram before that had 951 MB of `long[]`,
309 MB of `int[]` and 180 to 355 MB of `byte[]`, which includes all output. `bench-graph` alone retains 1,677 MB after
6 million trades. The 100 moving averages have different filters, and their full frames are 100 x 40,000 keys x 51 entries
x 4 bytes = 816 MB before any overhead. So the workload does not fit this worker. The faults were in how it failed:

- `'max-state'` limited each query, and nothing limited the sum. A restarted worker would have died the same way.
- A checkpoint held four copies of its file: a stage's buffer, the concatenation, the records and the compressed batches.

| version | result |
| --- | --- |
| before | out of memory |
| State files in pieces, committed in transactions of a step's size; the largest queries suspended above 50% of the heap | out of memory after 2.8 million trades, in a commit; the first windows were due to end there |
| The same at **40%** | all 12 million trades, including a SIGKILL and a recovery; 78 queries suspended; at most 1,409 MiB after a full collection and 2.3 GiB resident before the kill; a sample of 158,937 rows equaled the reference |

The two changes were not measured apart. Half failed because the parallel collector had grown its survivor spaces to 455 MiB,
so the heap was full at 1,591 MiB. Smaller survivor spaces would give most of that back. They were not tried, because they
change the collector's behavior for every workload.

| which queries to suspend | problem |
| --- | --- |
| The newest, one at a time, as for a shared operator | state is measured as rarely as every 5 s, and it grew by 300 MB in 8 s; a small query would pay for a large one |
| Those of any task above its share | skew between threads would suspend queries on a worker that has room, and catch-up dataflows would not be added up |
| **The largest on the worker, until the excess is covered** | a shared operator is freed only with its last query, so that can take several rounds |

## Output that no row budget bounds

The row budget does bound output that follows from rows. But a `HOP` window has results at every slide without any: after
`ADVANCE WATERMARK`, a one-hour window with a slide of 1 s and 40,000 keys would emit 144 million rows in one step. This
was found by reading. `SpanBudget` now limits the event time of a step to what the last finished step's bytes allow, at least
1 s and at most four times its span. Without it, `MemoryLimitTest` sees 15,600 rows written at once.
A fixed span was rejected, because a sparse month of history would take 2.6 million steps.

Three cases remained unbounded until [the memory account](memory-account.md). The results of all windows that end at one time are one step. The first step of a dataflow
that starts at the beginning is limited only in rows. And after a long span without output, the span is large when rows return.
