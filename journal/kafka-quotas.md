# Quotas and size limits

## Problem

A fetch quota of 80% of the feed caused about 200 generations in two minutes, because a refused fetch has no partitions.
A broker with `compression.type=uncompressed` caused a restart loop, because a batch outgrew the limit when it was converted.

## Decisions

| subject | choice | rejected |
| --- | --- | --- |
| Refused fetch | Repeat it for that broker only | An empty result has no end offset, which callers use for lag and idleness. Repeating all brokers' requests would spend their quotas twice |
| Lease | An empty transaction: its marker extends the topic, and no byte quota applies | A second client ID does not help under a quota per user |
| Connections | Records have their own, because a quota mutes the whole connection | |
| Long transactions | A process that was throttled raises its transaction timeout | Always 15 minutes: a writer that nobody fences would block readers for that long |
| Batch size | Split a refused batch, and remember half its size for the topic | Reading the topic's settings misses later changes and other codecs |
| Tiered storage | Omitted partitions go first, and raised limits stop at 4 MiB | |

The simulation showed that counting a throttled reader as connected is not enough. A worker that is a catalog version
behind for 4 s still counted as failed, so its heartbeat now says that it is throttled.

## Fault tests

All runs had `basic.sql`, seed 1 and 300 MB heaps, on 8 cores with a load average of 20 to 45. A run fails if no statement
succeeds, or output does not reach the time of the check, within three minutes. No quota caused a new generation in any run.

| change before the run | quota per broker, at 500 trades/s | outcome |
| --- | --- | --- |
| | fetches, 4,175 bytes/s | **Failed**: no statement succeeded. The cause, from the code: `CREATE QUERY` scans the source, and statements run in order |
| Such a scan fails after 10 s of delays | the same | **Failed**: output was too slow |
| The limit is 80% of the measured rate; the guessed one had been 46% | fetches, 7,161 bytes/s | **Failed** likewise, so blaming the limit was a wrong guess |
| The response limit restarts at 1 KiB, a reader pauses after a small response, and backoff begins after 20 refusals instead of 2 | fetches, 7,427 bytes/s | Passed, with a stall of 59 s. The three changes were not measured apart |
| | writes, 11,465 bytes/s, on Kafka 4.0.0 | Output stayed within a few seconds of the feed |
| | requests, 1%, in the same run | **Failed**: no output, so that run has no audit. Slow calls started broker probes, which added requests |
| No probes under a request quota | fetches, 7,880 bytes/s; then requests, 1% | The first recovered. **The second had not when the run was stopped** after 4.5 minutes, so it is open |
| | fetches, 19,269 bytes/s, at 2,000 trades/s on Kafka 3.6.2 | Passed, with a stall of 20 s |

Each fetch quota needed about 160 s to pass. In the first such run, event time advanced at about 30% of real time, not 80%. Five nodes read the catalog from the same few
kilobytes, a second dataflow read the source from its start, and stalled output makes the leader archive the source.
Their shares were not measured.

A request quota differs from the byte quotas: its delay is at most a second however far it is exceeded, and refused fetches
count towards it. A single reader with 0.05% was refused for five minutes, until the test was stopped. Readers now back off,
and a process sends no probes while it sees that quota. Brokers count elapsed time, so a loaded machine makes it much tighter.

## Sharing a fetch quota

Seed 51804 fell three minutes behind, because all readers of a principal share the quota. Catch-up dataflows and the archive now pause for up to 16 s
between fetches while it is exceeded, and a partition that is 1 s above the last step is not fetched.
The fetch quota of that seed then passed in 82 s and 95 s, in two runs without a new generation. A request quota favors few large responses, so it triggers neither rule.

Three more runs had a second query group, which reads the source too, so the quota was 40% of the need. One on an overloaded machine **failed**.
The others passed in 111 s and 119 s with complete audits. The last released no side outputs under the quota, which gained nothing and was dropped.
A request quota of 1% passed once, with a stall of 60 s. Another run, on a shared machine, **had not recovered** after four minutes.

## What uses a quota

These runs logged every response with its delay and size. They had seed 51804, 304 queries, 2,000 trades/s, 300 MB heaps and only the
first JIT tier, on 8 cores with a load average of 40 to 80. There, 1% of a request thread was about three requests per second.

The fetch quota was used to 94% or more, so waste was a wrong guess. Two query groups need 137 kB/s of the 61 kB/s that it allows. But one `CREATE QUERY`
took half of the quota for 10 s and then failed, so a scan now fails after 2 s if the quota was exceeded before it. At the response limit of 1 KiB,
60% of the fetches were refused, and the limit is now 4 KiB.

Under a request quota, brokers serve every request except fetches. So whatever else the nodes send must stay below the quota, or nothing is read.
The code also showed that a worker which only fetches took that quota for one on bytes after 20 s, and asked for one batch at a time.
Two equal delays of whole seconds now identify it.

| change before the run | requests/s | outcome |
| --- | ---: | --- |
| no quota | 204 | |
| Each reader doubles its own backoff at a refusal | 16 to 18 | **Stopped** after three minutes. Lookups of the coordinators were two thirds of the requests |
| Periodic lookups every 30 s | 9 to 16 | **Stopped** likewise. Readers with a short backoff starved the others, and the uneven progress started two passes for side outputs |
| One backoff per process, with jitter; no such passes; fewer confirmations of leaders | 7 to 8 | **Failed**. Two brokers were mostly below the quota, but the third stayed above it at 2.8 requests per second |
| A backoff of at most 16 s instead of 8 | 3 to 10 | **Failed**, also while the load average fell to 16: no statement succeeded. One broker had the leader's transactions and the catalog, and stayed above the quota |

The leader's transactions, mostly its lease, were then 78 of the 184 requests to the busiest broker. A longer lease was not built,
because a standby that talks to other brokers does not see the quota, and would take over.

## Rules in release 0.4.0

| quota | effect |
| --- | --- |
| `consumer_byte_rate` | Readers wait and request less, so the source lag grows. Only the partitions that hold the watermark are read, key splits stay as they are, and queries that catch up and the [archive](../docs/kafka.md#records-that-wait) pause for up to 16 s between fetches, except while the archive copies expiring records of a dataflow that is stalled or needs archived ones. A quota applies per broker, so the broker with the most input sets the pace. A statement that samples the source fails after 10 s of delays, or 2 s if the quota was exceeded before it. Kafka never returns a batch that exceeds ten seconds of the quota |
| `producer_byte_rate` | Writers and statements wait before a transaction. After its first delay, a node raises its transaction timeout to 15 minutes, or what `transaction.max.timeout.ms` allows. A transaction that takes longer than its timeout restarts the dataflow. The leader's lease writes no records, so it is not delayed |
| `request_percentage` | Each request waits up to a second, and Kafka refuses every fetch while the quota is exceeded. Readers therefore wait up to 24 s between fetches (the archive about 1 s, and only after a refusal), the leader renews its lease every 5 s, and coordinators poll every 30 s, which delays a standby's takeover and suspends `'idle-timeout'`. That ends about 30 s after the last delay. Output stops if a broker allows fewer requests than the lease and those fetches need |

If a topic policy refuses Bullpen's settings, it finds the nearest permitted ones and logs them.

| setting | alternative |
| --- | --- |
| `segment.bytes` | doubled until it is accepted, or the default; old positions and checkpoints then occupy more disk space |
| `max.message.bytes` | 8, 4 or 2 MiB, or the default; Kafka then refuses a larger record |
| a [safe setting](../docs/kafka.md#topic-settings) | the default, if that is safe. Otherwise the creation fails and names the setting, unless the coordinator has `--unsafe-topics keep` |
| retention, `cleanup.policy` | none: the creation fails with the service's message |
