# The audit of release 0.4.0

A model that had written none of the engine audited it. [Earlier audits](promise-audit.md) had left out changing results, isolation, the object store, backups, indexes, subscriptions, paging,
reference tables from Kafka and Java functions. All of them also relied on the reference, which shares the SQL front end with the engine.

## Method

`testing/audit/audit.py` starts brokers, two coordinators, workers and SeaweedFS on loopback. One thread injects faults, and another suspends, resumes, replaces, creates and drops queries, so the two overlap at random.
The feed has ties, a hot key that changes, revisions, and late and malformed records. Its clients are librdkafka and psycopg.

| Promise | What is recorded | Check |
| --- | --- | --- |
| Exactly once, in order, equal to a single node | Every committed record, as it arrives | Each key's rows equal those of a model in Python, and are in one partition. 13 definitions: `EMIT CHANGES`, `LATEST` with and without a horizon, frames, bars, an interval join, Java functions |
| A replacement or a drop takes effect at one event time | A revision number in each row | The revisions do not overlap in time, and each has the rows that it would have had from the start |
| Late, rejected and failed rows appear once | The side outputs | They equal the model's |
| Reference tables from Kafka | The changes that were sent | The table ends equal to the topic, a key's version never falls in event time, and two queries agree. Only `verify` checks the time of each change |
| Indexes and subscriptions | The rows of four subscribers and two readers, which reconnect to either coordinator | Each row was committed. No subscriber skips or repeats one, but for conflation, and no reader goes backward |
| Time ranges | The answers, while workers fail | They equal the model's |
| Backups | The output after a restore and a killed worker | It equals the model's from the printed time on |

`bullpen verify` and `bullpen audit` run as well. The audit does not check latency, and fails for a stall only after 240 s.

## Runs on processes

Each ran once, on a shared machine. Those on four cores were overloaded, so their output trailed the feed by up to several minutes. The code was frozen at 753a6508.

| Commit | Trades/s, cores | Configuration | Faults | Rows compared with the models | Outcome |
| --- | --- | --- | ---: | ---: | --- |
| b61f564d | 5,000, 4 | S3, isolation, restore | 4 | 1,690,856 | **N310** |
| 0ceafdda | 8,000, 4 | S3, one copy, 74 MB paged, isolation | 15 | 4,477,467 | equal |
| 277bf5bd | 4,000, 4 | three brokers, replicas, isolation | 12 | 3,437,214 | equal |
| 65a27a20 | 30,000, 8 | replicas, 419 MB paged, failing functions | 9 | 4,274,168 | equal |
| 859f2aba | 20,000, 8 | S3, one copy, isolation, restore | 7 | 3,704,650 | equal |
| 753a6508 | 25,000, 8 | three brokers, replicas, isolation | 13 | | **no verdict**; see below |
| 753a6508 | 1,000, 4 | a query is created during each failure of one of three brokers | 8 | 420,225 | equal |
| 753a6508 | 2,500, 4 | the same with replicas, and then the leader and a worker are killed | 7 | 1,377,096 | equal, one query only for a new consumer; see below |
| 35bd653a | 6,000, 4 | S3, one copy, 57 MB paged, restore | 7 | 2,340,960 | equal |
| 263ae5ec | 5,000, 4 | replicas, isolation, failing functions | 6 | 905,462 | equal |

The count of faults includes backups and costly rows. In most runs `verify` compared a sample, or only the two queries without a model.

A time limit ended the run at 25,000 trades/s before its checks, and before the recorder had flushed its files. Of the 15 queries compared afterwards, 13 differed in at most 37 keys, and the example of each lacked only a last row.
One was dropped before its first row. One lacked a whole partition, and the auditor had deleted the brokers' data before noticing.

That topic had been created while a broker failed. The two next runs repeated this 15 times, and once the recorder again received nothing from a partition, whose leader had been dead when it was assigned.
`verify` and a new librdkafka consumer both read every row of it. So the fault is the consumer's. It now starts at offset 0, which needs no lookup; that this avoids the fault was not tested.

## Simulated seeds

| Commits | Seeds | Failures |
| --- | ---: | --- |
| 8f7c9085 and d61fcd8b | 1,200 | none |
| 2986665c to 6804d2e4 | 1,280, of which 830 restore a backup | N237 twice, N314 twice, N318 once, and 7 in which the new check did not repeat a backup after a lost response |
| 753a6508 | 300, of which 150 restore a backup | none |

Batches that were cut short are not counted. They found N237 once more, and N317. They include eight on 32 cores, of which none ended within its 260 s.

## Findings

| Number | Finding | Found by | State |
| --- | --- | --- | --- |
| N310 | **Lost rows.** After a restore, a query that had been isolated or failed lacked up to a checkpoint interval | The first run on processes | fixed |
| N310a | A backup that was taken during a suspension restored into a dataflow that failed for ever | 2 of 60 seeds of a new test with random statements | fixed |
| N310b | A merging query began after the printed time | The same test | fixed |
| N312 | `verify` failed after a restore if an earlier record was late | Backups in the simulation | fixed |
| N314 | **Lost late records.** A restored cluster skipped those that a merged dataflow had written to the old topic | 2 of 60 such seeds | fixed |
| N313 | Isolation ended a subscription as if its query had been dropped | A subscriber's log | fixed |
| N237, N315 to N318 | Stalls, needless isolation, a buffer above its bound, and a backup that fails after a drop | | [leads](bugs.md#leads) |

Five of the six were in restores, and four had one cause: the catalog remembers what was written to topics that a restore replaces. The earlier tests took backups of settled clusters.
Seeds from 400, 900 and 1,400 million now take one amid the faults.

The first run passed the Python models despite N310, because they took a restored query's start from its first row. Only `verify` failed. They now take the printed time.

## Code against its documents

| Code | Read against | Result |
| --- | --- | --- |
| `KafkaLogWriter`, `TransactionCoordinatorClient`, `BatchSender`, `TransactionalSink` | KIP-890, and the broker's `ProducerAppendInfo` | No defect. A broker without state for a producer may accept any sequence number, which is why a partition's first batch must travel alone |
| `KafkaLogReader`, `FetchClient`, `CommittedBatches`, `AbortFilter`, `BatchCursor`, `BatchBuilder`, `OutgoingBatch` | The reader's knowledge of the protocol; no document was opened | No defect in aborted transactions, empty control batches, diverging epochs, `LogAppendTime` or the header's checksum |
| `S3BlobStore` | The reference of `DeleteObjects`, and issues of the SDK | It keeps the limit of 1,000 keys, sends MD5 and reads the errors of a successful response. Against a mock, a truncated body was an `IOException` and no short file, and a server that stopped reading ended a `PUT` after 60 s |
| All vector loops of frames, masks, exchanges and sources | The reader's knowledge of the Vector API; the search gave only the openings of its sources | No defect in shifts, tails, masks, NaN or -0. Masks have at most 64 lanes on any processor |

With 128-bit vectors instead of 512, 53 cases of `RandomQueryTest` with 5,000 rows equaled the reference. Six others had an invalid generated query, which is fixed, and one exceeded its driver's exchange limit.
`TransactionRepairer`, `WriterFencer` and the topic administration were not read.

## Changed tests

| Change | Verdict |
| --- | --- |
| 8f7c9085 renames the workers that shard faults add | As strict. It draws the same random numbers, and the name stays unique because the list of nodes only grows |
| The 12 test files in which lines were removed between 8f7c9085 and 753a6508 | None is looser. `GroupMemoryTest` has tighter bounds, and `DemandEstimatorTest` expects another exact sequence, by design |
| `Scenario` restores a backup in some seeds | Other seeds keep their runs and checks. The auditing model wrote it |

## Not covered

- Latency, and rates above those in the table. One call of the 32-core machine was to run 100,000 trades/s, and failed in its build.
- Cut links, full disks, quotas, retention and power loss. `scripts/fault-test` and the simulation have those, but not with indexes, Java functions or a real object store. This audit did not run the former.
- Amazon S3 itself, TLS and logins, Avro and Debezium reference topics, and a restore to other brokers or with `--repeat-results`.
- ARM processors.
