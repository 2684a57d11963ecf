# Latency between faults

## Problem

The [audit at 028ce24](promise-audit.md) missed the 2 s target in two of five runs, with 2,157 and 3,147 ms, and one
leader kill paused output for 4.2 s. These are all latencies above 1.3 s between faults in its five timelines:

| Seed | Latency | Time since the test saw a recovery | In the logs at that time |
| --- | ---: | --- | --- |
| 120 | 3,147 ms | 0.1 s, and 17 s after a restart of all nodes | An `UPDATE`; Kafka's leaders had moved 2 s earlier |
| 121 | 2,157 ms | 0.1 s after the start | A merge of 673 ms |
| 122 | 1,770 ms | 1.3 s after the start | A merge of 638 ms, then a new catch-up dataflow and a plan version |
| 124 | 1,601 ms | 1.5 s after the start | A plan version |
| 121 | 1,530 ms | 1.5 s after a restart of all nodes | An `UPDATE` and a plan version |
| 124 | 1,416 ms | 0.2 s after a worker's return | Not examined |
| 122 | 1,361 ms | 0.7 s | A new generation when a worker's exclusion ended |

So most are a cut on top of a latency that is still near 1 s, in JVMs that are still compiling.

## Merges and plan changes

A merge cannot be free for the primary: the other dataflow's state at the cut exists only after the watermark has passed
the cut. But no user waits for it, so it can wait for a good moment.

The leader estimates latency as the age of the oldest heartbeat whose end offsets and watermark are not yet processed. The
distance between watermark and committed time would miss unread records, and has no meaning for a replayed feed.

| Rule | Outcome |
| --- | --- |
| A merge waits until latency has been under 0.6 s for 3 s, for at most 60 s (e9fec73) | Under continuous broker faults the limit expired. Three merges were canceled, and one took 1,009 ms |
| The same for at most 180 s (a5c728c) | Chosen. Six merges in three complete runs took 250 to 607 ms, and none coincided with a latency above 1.3 s. The ten of the audit had taken 372 to 1,004 ms |
| Two merges are 2 s apart (0ac3a58) | Added because a second merge ended 0.3 s after the first, before heartbeats could show its cost |
| A plan change waits whenever latency is high | Not built. A new hot key raises latency, and the plan change is its remedy |
| A plan change waits only once latency has fallen back under 2 s, for at most 10 s | Chosen. It changes nothing for a dataflow that has not missed the target, or still misses it |

## An UPDATE of one row

In a 40 s profile of a worker under faults, building graphs took 175 of the task thread's 868 samples. Of those, 39 parsed
all 40,000 rows of `symbols` again, and 56 compared and indexed them. A version is now derived from the cached previous one
(0ac3a58). Its gain was not measured alone, and the index is still built anew.

## The 3,147 ms of seed 120

The cause is **not proven**. A stale heartbeat in a broker's log suggested TCP retransmissions, but it arrived 1.1 s
after the stall began, and there was no controller election. The slow rows came out at most 1.1 s after an `UPDATE` returned.
The client's statement numbers show that one of its statements had waited about 2 s, presumably for Kafka.

Samples of the brokers' stacks showed one cost of a leader change. Kafka syncs a file for each partition, on the new leader
at once, and on a follower at the first batch of the new epoch, in the thread that replicates everything from that leader.
For a 5 s window that batch comes seconds later, which fitted the time of the stall. Four variants ran side by side, each on 8 of
32 cores and on one disk, with seed 120, 20,000 trades/s and mostly broker faults. The sampler ran in every broker.

| Variant | Faults | Median | Maximum | Stall when an isolated broker returns: median, maximum |
| --- | ---: | ---: | ---: | --- |
| Unchanged | 9 | 505 ms | 1,851 ms | 1.6, 2.6 s |
| Four replica fetchers | 8 | 551 ms | 1,700 ms | 1.4, 2.5 s |
| Logs in memory, so that a sync is free | 8 | 494 ms | 1,467 ms | 0.8, 2.1 s |
| Writers send a transaction marker to idle partitions after a leader change | 7 | 367 ms | 1,108 ms | 1.7, 1.8 s |

The guess was not confirmed. During the 1,851 ms no fetcher was seen in a sync; two `UPDATE` statements ran on saturated cores.
Skipping the sync was not built, because a wrong epoch file can leave replicas different after a crash.

The markers (a022388) were removed again (9915518). In 2 of 11 broker pauses with them, output **stalled for a minute**, which is the
transaction timeout. About 0.6 s after the failover, requests to the two live brokers went unanswered. None of 29 pauses without
the markers did that. The mechanism in Kafka is unknown, so another trigger may exist.

The client now logs every request that takes more than 1.5 s, with its broker or its failures.

## The leader kill of seed 121

No merge or plan version was logged at the kill. A replay of the clients' random choices shows an unacknowledged
`CREATE QUERY` of each client at about that time, so the leader very probably died during a statement's hold.

A standby now keeps a link to the leader. If that fails, it takes over after 1.25 s without a lease renewal instead of 4 s.
An immediate takeover was rejected, because a standby with a broken link would depose a working leader. In three kills, the
standby led 1.0 to 1.4 s after the workers saw the exit, against 3.9 s in seed 121. One of six kills still stalled output, for 2.5 s.

## A leak of graphs

Both runs of only broker faults at d514e74 ended when a 1 GB worker ran out of memory, after 5 and 8 minutes. A class histogram
had 18 graphs for three tasks, and 25 after another 40 s, with 457 MB live. With split keys a graph referred to its builder,
and the builder to the previous graph. Runs of all fault kinds hid this, because each new generation freed the chain. After the fix
(ac019ff) a worker had one graph and 121 MB after 18 plan versions.

## All runs

Those on real processes used 20,000 trades/s, with up to four side by side on a 32-core virtual machine. Their
medians are mostly above the audit's, which had a machine per run.

| Run | Outcome |
| --- | --- |
| Two diagnostic runs on two cores, at 500 and 200 trades/s | Stopped without an audit |
| The four variants above | All guarantees held, but one had the stall of a minute |
| Pauses and isolations of brokers at d514e74, with and without the markers | **Both failed**: out of memory. The one with markers also had the stall |
| The same twice more without markers, for the histograms | Stopped without an audit |
| The same with the leak fixed, 20 faults | All guarantees held; median 277 ms, maximum 1,712 ms |
| Seed 120, 32 faults, d514e74 with the limit of 180 s | All held; median 392 ms, maximum 1,852 ms |
| Seed 121, the same | All held; median 402 ms, maximum 1,623 ms |
| Simulated seeds 0 to 1,999, with the changes of e9fec73 | All passed |
| Seeds 2,000 to 3,999 at 9915518 | **Seed 3223 failed**: the catalog had dropped a watermark advance before a rejected record. It passes since that was fixed |
| Seeds 4,000 to 5,999 at bc09301 | All passed |

**The margin is still small.** The 1,852 ms came 1.5 s into the first checked interval, with no statement, merge or plan version
near it. The 1,623 and 1,712 ms each coincided with a plan version that was not deferred, or no longer.
