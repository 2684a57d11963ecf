# Ordinary SQL, and ranges on the workers

**Problem.** A `SELECT` could use only what a standing query can, and one coordinator thread decoded every record. The target was 100 million records within 10 s on 8 cores.

## Running SQL that has an end

| Option | Outcome |
| --- | --- |
| Embed DuckDB or H2 | Rejected by reasoning. Every function, rounding rule and error would exist twice, and a range would differ from the standing query that it is meant to check. |
| Bind what a stream cannot have as a *computed table*, with three new operators (groups, frames, join) on the engine's expressions and aggregate states | Chosen. A construct that a standing query supports keeps that plan. `OrdinarySqlTest` compares the rest with DuckDB. |

Parquet is written by `parquet-hadoop`, without Hadoop on the class path.

## Dividing a range

Whether a record is late depends on all earlier records of its partition.

| Option | Outcome |
| --- | --- |
| A temporary dataflow | Rejected by reasoning. It needs catalog transactions, topics and recovery, and its parallelism in decoding ends at the partition count. |
| Stateless requests for segments of a partition, which guess their first watermark from the 1,000 preceding records | Chosen. The coordinator accepts a result if the guess was right, or was lower and no accepted row lies below the true watermark. Otherwise it asks again with the true one. |

A worker stops at anything that needs a decision: an unknown schema, a future record, an open transaction, a failed fetch. The coordinator then reads
one fetch itself, with the code that small ranges use. So each rule and error message exists once, and a lost worker needs no recovery.

## Measurements

`scripts/measure-serving ranges 100000000`: Avro, 8 partitions, 40,000 symbols. The broker, two workers and the coordinator shared 8 cores of a busy machine.
A separate program loaded the topic into DuckDB with Kafka's consumer and Avro's decoder, and dropped the 10,074 late records itself. All three outputs had DuckDB's checksum.

| Statement | First version | Now: first, second and third run |
| --- | --- | --- |
| Five aggregates by symbol | 33.8 s, 18.5 s | 12.6 s, 9.9 s, 9.4 s |
| A filter that keeps 9,994 rows | 8.1 s, 7.0 s | 5.2 s, 4.7 s, 4.7 s |
| `TUMBLE` by venue | 36.4 s, 33.9 s | not repeated; the coordinator's thread is the limit |

The first version ended a segment at 8 MiB of groups, which 40,000 symbols reach early, so the coordinator merged nearly as many states as there were rows.

With 10 million records and two workers, the checksum was the same when one worker was paused, one was killed, or both were gone during the statement.

With the whole cluster and a feed of 200,000 trades/s on 3 cores, 50 samples of one query's `latency_millis` had a median of 689 during continuous scans, against 613 before
and 776 after them. The maxima were 1,000, 972 and 1,028. The 300 standard queries were not tried.

## Decoding in batches

`SegmentScan` first classified one record at a time. It now takes runs of ordinary records, as a dataflow does. With 30 million records, a worker on 4 cores of a busy machine, and equal checksums, in one run each:

| Statement | Before: three executions | After |
| --- | --- | --- |
| Five aggregates by symbol | 9.5, 7.7, 7.8 s | 8.2, 5.1, 4.9 s |
| The filter | 5.6, 4.5, 4.8 s | 2.8, 2.3, 1.9 s |
| `TUMBLE` by venue | 14.1, 12.5, 13.3 s | 13.1, 11.7, 11.2 s |

A partial result was also encoded in Base64 twice, which took a fifth of the coordinator's time. One of the two is gone; its gain was not timed.

## Next steps

- Each group and call has a state object, and their cache misses are a fifth of a worker's time. The windows' arrays would avoid them.
- `NodeCodec` still sends a partial result in Base64.
- `BatchPipeline` has no lookup join, and windows are not aggregated on the workers.
- The memory of scans is bounded by a sixteenth of a worker's heap, and is not in its `MemoryAccount`.

## Rules in release 0.4.0

Once a preview or a time range has read 65,536 records of a stream, the workers read the rest in parallel. These scans together get a tenth of the time
of a worker whose queries are busy, and all of an idle one's. If a worker fails, another one or the coordinator reads its part.

| Statement | The workers | The coordinator, on one thread |
| --- | --- | --- |
| Aggregates, `GROUP BY` or `DISTINCT` of one stream | decode, filter and aggregate | merges their groups |
| Any other | decode, apply the conditions that cannot fail, and drop unused columns | runs windows, frames and joins, also those with reference tables |

`scripts/measure-serving ranges 100000000` times both kinds.
