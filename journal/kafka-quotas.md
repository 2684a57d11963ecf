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
