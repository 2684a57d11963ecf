# A catalog that runs for months

The catalog topic was never truncated, and every starting node replayed it. One silent partition with an `'idle-timeout'`
adds a transaction per second, or 2.6 million in a month. Reading the other writers of the catalog found more:

| what grew | with | now |
| --- | --- | --- |
| the topic | advances, marks, plan versions, generations, leaders, released holds | a snapshot replaces it |
| a stream's advances | each time that a partition falls idle, until retention | one per partition between two marks, unless a record there was late or rejected |
| a stream's marks | 144 a day, forever if the source has no retention | at most 1,100, thinned in proportion to age |
| versions of a reference table, and of a replaced query | statements | kept, because a query from `'earliest'` and the verifier need them; those of a table only [up to a limit](reference-tables.md) |
| the side-output ranges of removed dataflows | statements | unchanged |

## Truncating the topic

The options were compared by argument, not built.

| option | problem |
| --- | --- |
| Kafka's compaction, with a key per object | changes are deltas and versions are consecutive; the position topic gave up compaction for the reason in `assumptions.md` |
| Advances in a topic of their own | bounds one writer of several, and a hold ends with a catalog version |
| A snapshot as an ordinary change | every node would parse all reference tables each hour, on the thread that sends its heartbeats |
| **An empty transaction, followed by snapshot records with another key** | a reader has two modes |

A node that is up to date skips the snapshot by its key. One whose offset was deleted skips to the next snapshot, and
confirms no generation until it has it. It cannot assume that the topic begins with one, because a broker's first offset
may fall back after a crash. If it reaches the end without a snapshot, it stops with an error.

A snapshot waits for an hour, so the fault tests keep the history that they check, and for as many bytes of changes as the
last snapshot had, so a large reference table is not rewritten every hour. `CatalogCompactionTest` simulates 63 minutes of an
idle stream: more than 100 transactions leave fewer than 10 records.

## Why advances can be dropped

An advance matters in two ways: it makes records late, and it raises the watermark that later records see. Marks carry a
cumulative count of late records. If two marks of one dataflow have the same count, every record between them was accepted under
all of its advances, so it is accepted under fewer. Keeping the highest preserves the watermark after the second mark.
That argument missed a third way: a rejected record's side output contains the watermark. The audit found this with simulated seed 1546,
and e2f73dc keeps those advances too.
