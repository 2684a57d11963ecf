# Output without transactions

## Problem

A transactional result waits for four replicated writes, and each is as slow as the slowest broker. An idempotent append needs one. The design review
proposed to give each result partition a canonical row order, and to use a row's ordinal as its sequence number under a stored producer ID. The broker
would then act as compare-and-append. An old writer could only append the same rows, so there would be no fencing, no markers and no position topic.

**It was not adopted, because the broker's comparison is soft state.** A broker that does not know a producer accepts any sequence number, and a request
cannot ask it to refuse instead.

## What it would gain

With 50 ms added to one of three brokers, rows were readable after 180 ms (p99 295), against 630 (930) for the best transactional design.
[commit-cost.md](commit-cost.md#overlapping-the-writes) has the method and all runs.

## Experiments

`IdempotentAppendTest` ran each case once against bundled Kafka 4.4 brokers: three, or one where a broker restarts. It set
`producer.id.expiration.ms` to 8 s; the default is a day. The prototype is in commit 98683b09, and 61edb4b8 removes it.

| case | outcome | exactly once? |
| --- | --- | --- |
| Two replicas write concurrently, in batches of different sizes | The loser gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, and continues at the end offset. 300 rows, each once | yes |
| A paused writer returns while the broker knows the producer | Refused, or acknowledged as one of the last five batches | yes |
| A batch is stored whole, and its halves follow | Both are refused, with the same error as a gap. Only a read of the log tells the two apart | yes |
| The producer has expired, and two current replicas write | The first batch restores the state, and the second is refused | yes |
| **A paused writer returns after the producer has expired**, although its successor had raised the epoch | Its old batch is appended again | **no: duplicates** |
| **All records of the producer are deleted, and the broker restarts** | It refuses a stale batch before the restart, and appends it afterwards. No timeout is involved | **no: duplicates** |
| A broker is restored from a copy that has a batch of the producer | The gap is refused | detected |
| **A broker is restored from a copy without such a batch** | The gap is accepted | **no: a silent gap** |
| The producer has expired, and anyone else has appended a record | The end offset is no longer the ordinal, so the next writer skips a row unless it scans the log for its producer ID | only with a scan |
| A writer stops between two partitions | A reader sees a part of the step | no atomic steps |

An unclean leader election was not run. It truncates a log as the restore does.

## Why the failures cannot be closed

| idea | finding |
| --- | --- |
| Check the lease, or `DescribeProducers`, before each write | The pause can fall between the check and the request, or the request can wait in a socket. That leaves a timing assumption, which transactions do not need |
| Compare the returned offset with the ordinal | It finds the duplicate, but consumers have read it by then |
| Keep the producer alive | That takes records, which consumers of a sparse result topic would see. A stopped cluster writes none |
| Require a long expiry and unlimited retention | Users set the retention of result topics. The expiry is a setting of a cluster that we may not be able to read |
| Bound the age of a batch with `message.timestamp.before.max.ms` | The most promising, and not built: the broker then refuses a stale request itself. It depends on the clocks, on a topic setting that users can change, and on nobody deleting recent records. It also [breaks the markers](kafka-safety.md#a-topic-that-refuses-markers) of any transactional writer of that topic |

A transactional write has no such hole. The leader asks the coordinator about each transaction's first batch, and a coordinator that has forgotten the ID refuses it.

Three further costs were not measured. The canonical order needs a merge of all senders' rows by position. The error, late and rejected topics
have many writers, whose offsets are no ordinals, so they would keep their transactions and the repair code. And a position could no longer commit
together with the rows, so a recovery would count rows from the checkpoint.

Reconsider this if Kafka gains a conditional append by offset. As an option that promises only at-least-once output, it would be sound today.
