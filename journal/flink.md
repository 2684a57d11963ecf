# How Flink is configured for the comparison

[The method](../docs/comparisons.md#apache-flink) is in the documentation, and the results are with the [earlier measurements](earlier-measurements.md#flink).

## Tuning

| setting | reason |
| --- | --- |
| one statement set, with reuse of equal subplans | the topic is decoded once, and equal frames or windows are computed once |
| one task manager, on the same JDK as Bullpen | no exchange uses a socket |
| the join is a scalar function over a hash map | no join state or exchange; filters stay chained to the source |
| object reuse, `hashmap` state backend | no copies between chained operators, and no serialization on state access |
| two-phase aggregation | combines hot keys before the exchange, where the functions can merge |
| 16 KB network buffers with a timeout of 1 s | hundreds of all-to-all exchanges send few, full buffers |
| fetches of 64 KB per partition | partitions advance together, so fewer rows wait for the watermark |
| lz4, 128 KB batches, `linger.ms=50`, pooled transactional IDs | few requests and producers |
| ParallelGC, compact object headers, a pre-touched heap on huge pages | throughput rather than pause times |
| 65,536 futex slots | 300 queries need thousands of threads |

## Differences in results

| | Bullpen | Flink |
| --- | --- | --- |
| event time | microseconds | truncated to milliseconds, so more rows tie |
| order of ties in a `ROWS` frame | partition, then offset | arrival |
| `FIRST_VALUE`, `LAST_VALUE` of a window | event order | arrival order, so bars differ between runs |
| which rows are late | determined by the log | depends on when the periodic watermark is emitted |
| a late row | goes to the late topic, for all queries | is dropped or used, depending on the operator |
| `symbols` | versioned by event time | fixed, and must list every symbol |

[SQL queries](../docs/sql.md#differences-from-flink-sql) lists the differences in types and errors.
