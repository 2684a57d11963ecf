# What the code assumes about Kafka and PostgreSQL

Bullpen has its own Kafka producer and consumer and its own PostgreSQL server, and the simulator models Kafka as the
engine expects it to be. A wrong assumption therefore passes every simulated seed. This entry compares the assumptions
with the other side's source. Except for the one experiment, it is the result of reading.

## A returning replica blocked every recovery

The position topic had `delete.retention.ms=60000`, because a recovery reads the whole topic and every commit leaves a
marker. The cleaner removes a marker that long after the records of its transaction. A follower ends a transaction only
when it replicates the marker, so one that is offline for longer should keep the transaction open forever.

The experiment used three bundled brokers and two topics with the position topic's settings. Broker 0 stopped while a
transaction was open in both. The producer was fenced, and a second one overwrote the same key for 100 s, with 100 KB
values so that segments closed quickly. Then broker 0 returned and was elected. One run:

| `delete.retention.ms` | end offset | last stable offset | `PartitionScanner.scanAll` |
| --- | --- | --- | --- |
| 1 minute | 378 | 0 | not finished after 25 s; finished after `Admin.abortTransaction` |
| 1 hour | 378 | 378 | finished |

| option | outage tolerated | markers that a recovery reads, calculated at 78 bytes each |
| --- | --- | --- |
| 1 minute | less than a reboot | 47 KB per task |
| **1 hour** | a restart or an upgrade | 2.8 MB per task, and 280 MB from 100 tasks on, where steps lengthen |
| 1 day, Kafka's default | most repairs | 67 MB per task, up to 6.7 GB |

One hour narrows the fault and does not remove it, so `docs/kafka.md` has the procedure. Of that procedure, only the
abort was tried, through the admin client. The scan time with an hour of markers is not measured. The complete fix is a
position topic without compaction, truncated at each checkpoint. It was built later; see `kafka-client.md`.

## A compacted source could change results

A replay must see the records that the first run saw. Compaction removes some without an error, and a feed that is keyed
by symbol would lose most. `CREATE TABLE` accepted such a topic, and now refuses it. A later change of `cleanup.policy` is
not detected.

## Kafka assumptions that hold

| assumption | where it matters | source |
| --- | --- | --- |
| A commit returns the next epoch, and sequences then restart at 0. | `KafkaLogWriter` | `TransactionManager`, `ProducerAppendInfo.checkSequence` |
| A repeated commit succeeds only if the first did. After a fence or a timeout it fails. | `TransactionCoordinatorClient` | `TransactionCoordinator.endTransaction` |
| A commit is acknowledged before its markers are written, so the last stable offset is not the end. | `CatalogLog`, `PositionLog` | the same method |
| A fence returns only when the open transaction is complete, markers included. | `GenerationManager` | `prepareInitProducerIdTransit`, `FenceProducersHandler` |
| A fence does not stop a later `InitProducerId`, so a task must open its writers before it confirms its generation. | `Task.start` | `handleInitProducerId` |
| A producer's batches are aborted from the listed first offset to its abort marker. | `AbortFilter` | `CompletedFetch` |
| The `read_uncommitted` end is the high watermark, and a new leader withholds it until it has caught up. | `OffsetLister` | `Partition.fetchOffsetForTimestamp` |
| Neither an open nor an aborted record replaces a committed position. | `PositionLog` | the class comment of `LogCleaner` |

The client classes are from the sources of kafka-clients 4.4.0. `ProducerAppendInfo` is from apache/kafka at 0d61ce5. The
other broker files are public copies of unknown revision, read in part; `TransactionCoordinator` had version 2 of the protocol.

## The exactly-once path

These interleavings were traced through the task, the position log and the coordinator. None loses or repeats a row.

- A task pauses before it opens its writers, before it confirms its generation, or inside a commit.
- A writer fails again during a replay, behind the position that it inherited, with another task count.
- A step without rows stores no position, and a later cut falls below it.
- A checkpoint's replay point passes a late record whose commit is in flight.
- A leader is replaced between a hold and its catalog transaction.
- A watermark advance is recorded while a fetch is in flight.
- A catch-up dataflow merges without being fenced.

One case remains. A coordinator creates the position topic again if it was deleted. A dataflow in its first generation
then has no state file to miss, so it would write its output again from the start. The catalog would need the topic's ID
to detect that.

## PostgreSQL

| subject | result | source, read in excerpts |
| --- | --- | --- |
| After an error, messages are discarded until Sync. | holds | the protocol chapter, as drivers and servers quote it |
| COPY ignores Flush and Sync, and its data is dropped after an error. | holds | copies of the protocol chapter |
| NegotiateProtocolVersion carries the major and the minor version. | holds | `SendNegotiateProtocolVersion` |
| The field order of a binary `numeric` | holds | `numeric_send` |
| An unknown prepared statement had SQLSTATE 42704. | JDBC prepares it again only on 26000. Fixed, with 34000 for a portal. | `willHealViaReparse` in the JDBC driver |

Two differences remain: Parse and Bind replace an object of the same name without an error, and ReadyForQuery never
reports a failed transaction, because statements commit one by one.

## Calcite

Bullpen uses Calcite's parser without its validator. The risk is syntax that the parser accepts and the binder ignores,
which would give an answer to a different question. The fields of the node classes that the binder reads, and the switches
of `SqlConformanceEnum.LENIENT`, were listed from the sources of calcite-core 1.42.0. Then 60 queries with such
syntax were translated; 51 were refused, and none with an internal error.

| assumption | result |
| --- | --- |
| `SqlWindow.exclude` and `allowPartial` are never set. | Holds: `EXCLUDE` and `DISALLOW PARTIAL` are refused. |
| `SqlSelect` has no other clause that matters. | Holds: `STREAM`, `BY`, `GROUP BY DISTINCT` and a nested `LIMIT` are refused. A hint has no effect. |
| Of the ten `JoinType`s, only `INNER` and `LEFT` pass. | Holds, also for `ASOF`, whose node has a second condition. |
| `SqlWithItem.recursive` and `SqlIdentifier.collation` are never set. | Holds: both are refused. |
| `parseQuery` reads to the end of the text, and wraps every `Throwable`, including a stack overflow. | Holds: `SqlParser.parseQuery`. |
| `equalsDeep` distinguishes `COUNT(DISTINCT x)` from `COUNT(x)`, for `ORDER BY`. | Holds: `SqlCall.equalsDeep`. |
| A star argument is `*`. | **Wrong.** `COUNT(s.*)` counted every row, where PostgreSQL omits the unmatched rows of a left join. Now refused. |
| Only an aggregate has a quantifier. | **Wrong.** `ABS(DISTINCT x)` was accepted. Now refused. |

Two harmless forms remain: `COUNT()` means `COUNT(*)`, and the schema of a function name is ignored.
