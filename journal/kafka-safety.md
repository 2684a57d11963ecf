# Safety on Kafka clusters that we did not configure

## Problem

Bullpen's topics inherited the cluster's defaults, which on stock Kafka are one replica and `min.insync.replicas=1`. Three
fixes to Kafka's transactions are missing from 4.0 and 4.1, and clusters before 4.0 were refused. A crash of all brokers had
once split a commit ([fault-injection.md](fault-injection.md)), and only the bundled broker avoided that.

## The three transaction defects

Sources: Kafka's pull requests 19910, 21176, 21469, 21506, 21828 and 22096 (excerpts), a summary of commit c1ded05067, and the
sources of `TransactionCoordinator` 4.0.0 and `ProducerAppendInfo` 3.9.1 and 4.4.0.

| defect | mechanism | could it affect us? |
| --- | --- | --- |
| KAFKA-19446 | A leader accepts a marker whose epoch equals the current one. A commit's markers have the epoch of the next transaction, so a delayed duplicate commits that one in its partition | Yes. If the writer then fails, the other partitions abort, and rows are repeated or missing. The earlier protocol has the same race, because its epoch never changes |
| KAFKA-20090 | An abort by timeout or fencing at epoch 32,766 does not change the producer ID, and the transaction can stay open | Yes, once in 32,766 commits. On 4.0.0 that abort also increments the epoch twice and overflows it (KAFKA-19367) |
| KAFKA-20310 | The next producer ID is not stored, so a coordinator that fails during the commit at epoch 32,766 loses it | Yes, equally rarely |

None was reproduced on an old broker by a natural fault. The tests send the delayed marker themselves.

| option | finding |
| --- | --- |
| Refuse Kafka before 4.3 | Excludes most clusters |
| The earlier protocol as the stock producer uses it: sequence numbers continue, and only an unanswered request takes a new epoch | One write fewer per commit. But a client cannot see a duplicated marker, so KAFKA-19446 remains. A deposed coordinator would also acknowledge a commit that it never saw, as a repetition of the last one |
| A conditional `InitProducerId` after every commit | **Chosen.** Every transaction has its own epoch, so the sender needs no second mode. Fencing clears the coordinator's previous epoch, so a zombie's request is denied |

The last option has two costs. Kafka does not store the previous epoch (KAFKA-20357), so a response that is lost with its
coordinator looks like fencing, and the generation restarts. And a coordinator aborts an open transaction before it compares
the epoch, so a zombie leader can end its successor's term once.

For the last two defects, a writer skips the last epochs with the same request. The producer ID then changes in one record,
with no transaction open. The old overflow test made 33,000 commits in 454 s and was disabled; its replacement raises the
epoch with `InitProducerId` and always runs.

## A split commit

| option | finding |
| --- | --- |
| Prevent it: let recovery commit the open transaction instead of aborting it | The transaction timeout aborts it first in any outage of more than 60 s |
| Repair it in the engine, with a position per output partition | The late and rejected topics share one offset per source partition, so a split between them has no representation |
| Detect it and stop the dataflow | Needs the same reads as a repair, and then an operator |
| Repair it in the log: commit copies of the aborted batches | **Chosen.** A commit marker anywhere proves that every batch was acknowledged, and aborted batches stay in the log |

The test for a split uses only data batches: the highest epoch that is committed in some partition must be aborted in none. A
first design compared the epochs of markers, which differ between 3.9, 4.0.0 and 4.1.

Reading the end of every output partition would slow each recovery. It is skipped if the coordinator that aborts the
transaction also wrote the writer's previous marker, which two small `DescribeProducers` requests show.

Two things could have destroyed the evidence. A new leader truncates the position topic at once, so it now first waits for
the open transactions, and does not truncate while an aborted writer is unfenced. And an interrupted repair looks like an
ordinary abort, so it marks itself with a transaction timeout of 59,999 ms, the only value that a client can store at the coordinator.

A third was a race. If the timeout aborted the transaction between the fencer's `DescribeTransactions` and the `InitProducerId`
that was meant to abort it, that request succeeded and erased the record of the abort.

| option | finding |
| --- | --- |
| Send it with the timeout of 59,999 ms | A transaction that committed in between would then look aborted, and its hanging partitions would be aborted |
| Remember the unexpected success in the fencer | A crash of the leader loses that |
| Send it with an epoch that no writer has | **Chosen.** The coordinator aborts an open transaction before it compares the epoch, and otherwise refuses the request |

The test aborts the transaction after each of the fencer's first responses in turn. The final request is still unconditional. To hide a split
there, a stopped task would have to begin a transaction, all brokers crash, and its 60 s pass, all while the fencer is paused between two requests.

## An omitted marker

This looked like a mere stall at first, but it loses rows in two ways. The producer's next marker ends the hanging transaction
too, even if that is an abort, and Kafka's own tool can only abort it. The defect is absent from the sources of 3.9.1 and 4.0.0.

No client may write markers, but an empty transaction of the same producer makes the coordinator write them. So a writer
that has lost a connection commits one on its previous partitions, and the fencer commits or aborts one where a fenced
producer still has an open transaction. A first version repeated the markers after any retry. Slow markers count as
retries, so on a loaded cluster it could have looped without writing; that was found by reading.

`DescribeProducers` on every partition would return each generation of the last day. The fencer therefore first compares
the last stable offsets with the high watermarks, and describes only the partitions in which they differ.

## Topic settings

No request returns a cluster's defaults to a principal without cluster permissions, but `CreateTopics` with `validateOnly`
does. The same request finds the number of replicas: the controller counts brokers that are down, and metadata does not.

For existing topics, a warning would leave the loss possible, and a refusal would stop upgrades. So a starting coordinator
corrects them, and exits only if it may not. It raises `min.insync.replicas` after the new replicas are in sync, because
writes would otherwise stop during the copy. A source topic belongs to someone else, and the loss of its records already
fails its queries, so it gets a notice.

Compaction that is enabled after `CREATE TABLE` used to change results silently. Offsets are consecutive in any other
log, so the reader now treats a gap in a compacted topic as lost input. Polling the setting would have missed the records
that disappear while Bullpen is stopped, and failed queries that had lost nothing.

## Runs on real processes

Each ran once, with `basic.sql` on a loaded machine, so latency was not checked.

| brokers | faults | outcome |
| --- | --- | --- |
| 3.9.1 | seven: killed and paused workers, killed and stopped brokers, a paused leader, all nodes killed | 261,772 rows equal the reference |
| unmodified 4.4.0 | all nodes killed three times | 242,434 rows equal the reference. Neither defect occurred, so only the directed tests exercise the repairs |
| 3.6.2 | a fetch quota | 779,978 rows equal the reference |

A cluster that 8f81eaf created on three brokers, with one replica and unclean elections, continued on the new code. Its
topics were corrected within 3 s of the first change, and the 7,897 rows of its one query equalled the reference.

## Rules in release 0.4.0

| topic | check |
| --- | --- |
| a new topic of Bullpen | It gets these values whatever the cluster's defaults are, and keeps stricter defaults |
| an existing topic with Bullpen's prefix | A starting coordinator adds the missing replicas, which copies the topic without a throttle, and corrects the settings. It lowers a `min.insync.replicas` that tolerates no failure to a majority, or to the brokers' default if that is higher. If Kafka denies that, it exits and names the change. It corrects again when a second or third broker joins, or a reassignment that was running ends. `--unsafe-topics keep` skips this |
| a source topic | `CREATE TABLE` refuses compaction, and lists the missing settings in a notice. A loss of records that a query needs [fails](../docs/manual/7-guarantees.md#if-source-records-are-lost) the query, and so does an offset that compaction has removed at any time |
| `__transaction_state` | A starting coordinator logs the missing settings, if it may describe the topic |

The leader writes a snapshot of the catalog and deletes the records before it, once the changes since the last snapshot
span an hour and exceed its size. A starting node reads one snapshot and those changes. Leave the topic's retention
unlimited: a node refuses a catalog that has lost its last snapshot.

### A crash of all brokers

Kafka 4.4 has two defects that can break a transaction when all brokers crash together. They affect every transactional
producer. The bundled broker makes the first one unlikely and avoids the second.

| defect | effect | handling |
| --- | --- | --- |
| A transaction coordinator completes a commit that was never replicated, and its successor aborts it | The transaction is committed in some partitions and aborted in others | Recovery finds this while it fences the writer, and commits copies of the aborted records, so no row is repeated or missing. If retention may have removed them from a result topic, or the topic denies access, its query fails, and `RESUME` accepts that the rows of one commit can repeat or be missing |
| A coordinator omits the marker of a partition that has no leader | `read_committed` readers of that partition wait, and the writer's next marker decides the outcome | A writer that has lost a connection repeats its last markers before its next commit. Recovery writes the missing markers of a fenced writer. Do not abort such a transaction with `kafka-transactions.sh`, because it may be committed |

### A topic that refuses markers

Kafka cannot end a transaction while one of its topics lacks in-sync replicas. If `message.timestamp.before.max.ms` refuses a marker, it gives up until its transaction
coordinator moves. Recovery continues after 10 s without that end, once the other topics have their markers. A query whose topic has fewer running replicas than its
`min.insync.replicas` then [fails](../docs/query-lifecycle.md#when-one-query-fails), and the leader resumes it within 10 s of their return. The other queries stall for about 70 s, because a writer first retries for 60 s.

### Bundled broker

`bullpen broker` is one KRaft node that is both broker and controller. A quorum has one node, or at least three.

| setting | one broker | three or more |
| --- | --- | --- |
| replicas | 1 | 3, of which 2 must acknowledge |
| disk sync | before a record is acknowledged or readable, unless `--sync false`, or `--no-sync` for `cluster start` | the same |
| failure detection | | 3 s without a heartbeat, or a replica 4 s behind |

Only a sync protects records when several brokers lose power together. A quorum uses Kafka's own syncs, which are
much slower than the single broker's [write-ahead log](#write-ahead-log): with hundreds of queries on one machine, use one broker.
On separate machines they [took the median latency to 5.3 s](earlier-measurements.md#results-on-separate-machines). If those have independent power, pass `--sync false`.

Topics are never created automatically. Segments are 64 MiB, and retention is checked every 5 s.

A follower fetches at most every 10 ms, because each fetch examines all of its partitions. That [saves a third to half of the brokers' CPU time](earlier-measurements.md#brokers)
and adds 30 to 100 ms to a result's latency. `--property bullpen.replica.fetch.interval.ms=0` removes the limit.

In a quorum, a broker that crashed starts only after the controller has fenced its previous process, which takes up to 3 s.

On SIGTERM a broker hands its partitions over first. Without a majority of the quorum it waits up to five minutes for
that; `bullpen cluster stop` kills it sooner.

#### Write-ahead log

A single broker copies each append to a write-ahead log, so one sync covers all concurrent writes to all partitions. That also applies
to `acks=1`. After a crash, it restores its segment files from that log before Kafka opens them.

- Each byte is written twice, so the disk needs twice the bandwidth of the topics.
- The files `write-ahead-v1-*` in the data directory take up to about 1 GiB. After a crash they are the only copy of the latest records:
  copy or move the directory as a whole. A clean stop empties them, and only then may another Kafka distribution open the directory.
- With several `log.dirs`, tiered storage, or a `log.flush.interval.messages` other than 1, the broker uses Kafka's own syncs instead.

To test a machine's storage, run the test class `io.bullpen.broker.DurabilityProbe` on another machine with the arguments
`write HOST:PORT HISTORY_FILE`, cut the broker's power, restart it, and run the class with `check` in place of `write`. It reports each
record that a producer or a consumer had seen, and that is now missing.
