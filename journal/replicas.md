# Replicas of single tasks

## Problem

A [standby](standbys.md) is a whole second copy, and exchanges only step ends with the active one. So a slow worker in each copy slows both, a takeover discards the healthy workers of the old copy, and
there is no standby until all state has been read again.

## Options

| option | outcome |
| --- | --- |
| Promote through a new generation that [resumes](shard-map.md) the shards | Not built. Every task opens new writers and readers, estimated at 0.3 s or more. A takeover takes 0.13 s, and already peaked at 1.6 to 1.9 s. |
| **Replicas inside the generation, and a takeover narrowed to one task** | Kept. It reuses `StandbySink`, the fence and the read of the positions. |
| Senders retain their chunks for a new replica | Not needed. The replica is addressed first and restores the *next* checkpoint, so only it buffers. |
| Only owners send, and replicas hold their messages | Not built. It would halve the added rows, but every task would wait for a slow owner until its promotion. |
| Replicas in a grid | Not built. Relays merge the rounds of several senders, and two copies cut their rounds differently. More than 32 tasks keep the standby. |

The unit is the task and not the shard, because a worker fails or slows as a whole, and writers, bundles and reports are per task.

**The first copy does not hide a slow writer.** The owner writes its partitions from its own rows, so those are late until its promotion. What the first copy gains is that the other partitions are not, and that no
backlog builds up meanwhile.

## Rules that were not obvious

- **Rounds cannot be mixed,** and their number differs between copies. `DirectShuffle` replaces the lock step of a single row by a receipt per round, from owners only.
- **A step number is not an identity.** A bundle names the sequencer that chose its step, and a replica is promoted only if it has agreed with the current one.
- **A new sequencer waits for all owners and no replica,** so a paused replica delays nothing. `ShardTakeoverTest` models the collection as one action for all live copies, and **was not extended** to this rule. Only the simulation covers it.
- **The sequencer may commit a checkpoint after the leader has read the last one.** The catalog could then be pruned above the promoted replica. So the sequencer reports its last checkpoint during a promotion, and the leader reads again if that is later.
- **A replica cannot store a leader epoch.** Its limit stays below a new epoch until a step shows that the owner has passed it.

## Wrong answers that the simulation found

Each occurred once in 60 to 110 seeds with replicas. The last two were on main for 23 minutes.

| cause | fix |
| --- | --- |
| A standby that takes over can be *at* the last checkpoint without that being a cut of its own, so its open panes were counted twice. | A replica starts only at a cut of its generation. |
| Shards exchange the state of split keys in the first step of a graph, and no checkpoint has those copies. A restored replica lacked them. | While one joins, a checkpoint of such a plan is also a plan change. |
| A replica read past a record from the future, its rows were used, and it was removed. The trailing owner then got a clock lead for that record, so the reference had other late records. | Readers do not wait below the end of a step, and a hold of the readers fails until one has passed the last step. |

`SequencerTest` guards the first two rules, and `HoldProtocolTest` and `ReplicaInputTest` the third. Since bf3aed80, only a join needs the second.

## Promotions of healthy workers

On 4 + 4 machines, the main job had six promotions in ten minutes, all of healthy workers, with peaks of 2.2 to 4.5 s. In four, heartbeats between peers had waited 0.6 s behind rows, so any message now counts. In two, an owner's step was
0.6 s older than its replica's, during a plan change or stolen time. That rule now also needs a fetch that has taken as long. Each worker sent 90 MB/s instead of 50.

The next ten minutes still had four, which replaced the *peers* of a machine that had lost half of its CPU. A silent link is now [attributed to one end](failover-stalls.md#changes).
A mix had 15 promotions, ten of them during full garbage collections, and a worst p99 of 9.2 s. **So on such machines, replicas do not keep 2 s yet.**

## Measurements

In `ReplicaTest`, nine kinds of fault keep results within 2 s of simulated time: on an owner, on the sequencer, and on an owner and another task's replica at once.

On 32 idle vCPUs, `standard.sql` ran at 2M events/s on four workers of four threads, with default options, and one owner was stopped for 270 ms of every 300, for 9 s. The runs alternated, and their output was not verified.
`SHOW TASKS`, from which the delay comes, no longer lists a replaced task, so the figures are not comparable with those of [slow workers](slow-workers.md).

| | replicas | standby |
| --- | --- | --- |
| highest delay, s | 1.91, **2.24**, 1.80 | **2.26, 2.11, 2.03** |
| from the decision to the new writer, s | 0.08 to 0.13 | 0.09 to 0.16 |
| bytes on the loopback, with Kafka's, MB/s | 726, 733, 753 | 548, 589, 606 |
| the workers' cores | 7.7, 8.3, 7.2 | 7.1, 7.6, 7.2 |

So the worst run misses 2 s in both. The delay is 1.1 to 1.3 s without a fault and the promotion takes 0.1 s, which leaves the detection.

An earlier series ran on twelve workers of two threads, with four tasks. The host was contended: its vCPUs waited 3 to 309 s in a run of about 85 s. Output was not verified.

| | replicas | standby |
| --- | --- | --- |
| bytes on the loopback, with Kafka's, MB/s | 898, 929, 956 | 771, 778 (a third run fell behind) |
| the workers' cores | 9.1, 11.0, 12.8 | 11.7, 12.6 |
| from the decision to the new writer, s | 0.06, 0.10, 0.10 | 0.10 to 0.34 |
| highest delay after both copies of **the same task** are slowed to a tenth, s | 6.8, 7.6, 8.3 | 6.4, 8.0 |

So replicas add a fifth to a quarter to the traffic, and their CPU is within the noise. I had meant to slow different tasks. With the same one, the policy removed *all* replicas, and it now replaces only that task's. Neither design had recovered when the
kill and the pause followed, 9 and 18 s later, so those figures say nothing.

On eight shared cores of an overloaded machine, at 100,000 events/s, a slow owner and then a killed one each cost one promotion of 0.3 s and no generation. The kill peaked at 2.3 s, and the slow worker met the end of the start's
backlog. An earlier run there, with a promotion and a restart, equalled the reference.

## Not solved

- **A promoted task uploads all of its pages,** unless it started within 90 s. The others continue their files. A replica would have to upload its own pages, and then a removed one needs a fence, because its open transaction blocks the checkpoint topic.
- A replaced owner is stopped, even if it was only slow for a moment. It could become the replica without a restore.
- Failovers were not measured with a mix, and `scripts/fault-test` has no zones.
