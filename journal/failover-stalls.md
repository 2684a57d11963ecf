# Where a failover's time goes

## Problem

After the redesign, no fault had been timed at 2M events/s. `scripts/measure-targets standby rescale` now causes the events that `EVENTS` names, and verifies a sample beside the feed.
*Large* runs below had 32 AMD EPYC vCPUs, four workers of four pinned threads, three brokers and `standard.sql` at 2M events/s. *Small* runs had eight cores of a busy machine, one broker, and four workers of one thread at 200,000 to 250,000 events/s.

The first large runs, at 8f7c9085 and with 4 GB per worker, were one each:

| case | event | highest latency, s | longest gap, s |
| --- | --- | --- | --- |
| a whole standby | kill; slow worker | 2.2; 3.3 | 0.8; 1.0 |
| one copy | kill, with a backlog from the next row | 13.2 | 4.5 |
| one copy | a worker returns, while four keys are split and joined again | 10.6 | 4.7 |

## The parts of a promotion

This is a kill in a small run, from the Kafka client's debug log.

| phase | seconds | limit |
| --- | --- | --- |
| the last commit of the old owner until the kill | 0.12, and its rows are about 0.5 s older | the commit interval |
| until the leader's decision | 0.11 | the kernel closes the sockets |
| proposal, fence, positions, completion | 0.29; 0.06 to 0.12 for later promotions | five replicated writes |
| until the replica has the catalog | 0.14 | one marker and one fetch |
| the first commit: encoding; append | 0.36; 0.20 | that of one step |

A pause or a slow worker adds 0.5 s of detection. The other tasks commit meanwhile, unless the sequencer is replaced.

## Changes

| cause | change | gain |
| --- | --- | --- |
| The oldest held results waited for the encoding of all others. | The older half of the held steps is committed first (f04943ef). | Not measured alone. About 0.3 s by the table above. |
| The abandoned checkpoint began again during those commits. | It waits 2 s (the same commit). | Not measured alone. |
| The reference speed is squared by the peers' CPU share, so among busy peers a stopped worker seemed only half as slow. | The stopped share is also compared with the peers' directly (3018f51c). | Detection in small runs: 1.24 and 0.93 s before, 0.64 s twice afterwards. Large runs had 0.6 s already. |
| A replay evaluated and encoded results, and then dropped them. | `CommittedOutputs` skips them (cf246c3e). | Not measured alone. The gap after a kill without a copy is 1.4 to 1.5 s in three large runs, which also had no split keys, more memory and faster checkpoints. |
| The peers of a starved worker reported it as silent, and were replaced. | Heartbeats name the silent peers, replicas report too, and `SilentLinks` blames the end with more silent links (778d7cf4). | `ReplicaTest` has the four cases. The next runs on separate machines, which also had a larger heap, had no promotion. |

Committing each held step alone was not built. It gains little over two halves, and never catches up where a commit takes longer than a step.

## Replicas or a standby

Small runs on one build, one each, with verified output. The standby was forced by a changed condition in `ReplicaPolicy.appliesTo`.

| highest latency, s | replicas | standby |
| --- | --- | --- |
| slow for 9 s | 2.43, two seconds after the start's backlog had ended | 1.39 |
| slow for 2 s of every 5 | 1.18 | 1.11 |
| killed | 0.83 | 0.81 |
| the workers' cores | 1.79 | 1.70 |

**Replicas do not shorten the stall,** because the owner writes its own partitions until the promotion. They stay the default for what follows a fault. The other tasks keep their second copy, and one worker restores instead of half the cluster.
In the large run, the standby's dataflow grew onto the three remaining workers through a copy on shared cores, which peaked at 3.5 s, and it had no second copy when the next worker became slow.
The price is the [traffic](replicas.md#measurements).

## Final runs

Large runs. *Wait* is the time for which the virtual CPUs waited for the host's. Each sample equals the reference.

| two copies | wait, s | highest latency before the first fault | kill | the worker returns | pause of 4 s | slow for 9 s |
| --- | --- | --- | --- | --- | --- | --- |
| 4b5f0e8f | 10 | 2.1 | 2.09 | 1.93 | 4.44 | 1.81 |
| 859f2aba and the warm-up below | 23 | 4.8 | 7.18 | 1.94 | 2.57 | after the feed |
| the same | 2 | 1.8 | 1.96 | 0.92 | 1.99 | 1.83 |
| the same | 519 | 1.7 | 2.47 | 13.3 | after the feed | after the feed |

| one copy | wait, s | kill: latency, gap | the worker returns | 16 shards become 12 |
| --- | --- | --- | --- | --- |
| 4b5f0e8f | 1 | 2.21, 1.51 | 1.62 | 1.32 |
| 859f2aba | 17 | 2.42, 1.51 | 1.75 | 1.52 |
| the same | 1 | 2.02, 1.40 | 1.47 | 1.25 |

The 4.44 s were the promotion of a replica on a worker that had restarted 33 s earlier, followed by the end of a minute. Such a worker stopped warming its commits when its replica got records, although a replica commits nothing.
That warm-up now finishes. The cause is inferred, and the evidence is one run without the change against two with it.

One further run had three workers and one copy, with a wait of 1 s. One second at 10M events/s raised the latency to 2.0 s within three seconds, and to **2.9 s** in the fourth. Release 0.1.0 had 0.9 s. It was not profiled or repeated.
A partition that then paused for 10 s added at most 18 MiB of live heap to a worker, and was drained in 2 s. Of 100M events, 10,055 were late, and the feed makes one in 10,000 late.

## What stands in the way

- **The budget.** Without a fault, the oldest result of a second is 0.7 to 0.9 s old. Detection takes 0.1 to 0.65 s, the promotion 0.15 to 0.45 s, and the first commit the rest. So a quiet host gives 1.8 to 2.0 s, and any other delay exceeds the target.
  The held rows could be encoded during the promotion, and a replica could warm its writer with the rows that it discards. Neither is built.
- **Two writers have little headroom.** With two copies, two workers commit all results, and 61% of a step's tail is Kafka. On a contended host that built a backlog without any fault, which one copy on four workers did not at a similar wait. The cause was not profiled.
- **A worker that paused briefly loses its state.** It could become the replica instead.
- **Split keys restore all shards.** Since bf3aed80 only the broadcast of an `ASOF` join needs that, and the rebuild for a joining replica. Narrowing both rules needs thousands of seeds, which there was no time for.

## Found on the way

- The end of a minute on a one-thread worker isolated 16 ordinary queries (N299).
- A forced stop of a query version that had not entered the plan lost the rows of its earlier versions (N277). My first fix restarted the dataflow when such a version was removed (5ce6454a). The directed test then showed that only a version
  which has never run is removed, so 2524b4aa refuses that stop instead.
- N236 was the simulation's own duplicate worker name. With that corrected at d98f3cb9, seed 1700000059 lost the state of a sliced frame after a move, and it passes with bf50f5db, which had since fixed that.
- `scripts/fault-test` waited for all tasks to have one generation number, which a promotion ends. So two runs with replicas timed out at their first one. It now waits for the second copy instead.
  One run then kept all promises, at 1,000 events/s on four busy cores. Output stalled for 2.0 s at a cut link, 1.0 s at a one-way cut, 1.6 s at an isolated worker and 1.5 s at one without brokers.
