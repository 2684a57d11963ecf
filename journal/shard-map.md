# The shard map and the takeover of one shard

**No shard moves alone yet.** Its [prerequisites](#what-exists) exist, except retained chunks, and `ShardTakeoverTest` checks its protocol.

## Problem

The unit of failure and of placement is the whole dataflow. A [slow worker](slow-workers.md) therefore costs a whole second copy: with a standby, the delay peaks at
1.5 s, and the healthy half of the old copy is thrown away. Without one it peaks at 5.4 s, and every task restores its state although three quarters of them did not move.
After either, there is no standby until all state has been read again. With gigabytes of state that is minutes.

## The map

One catalog record per dataflow replaces `Generation.tasks` and `standbys`:

| field | meaning |
| --- | --- |
| `version` | increases with every change |
| per shard: `copies` | the workers that compute it. The first is its **owner**, and the others are replicas. |
| per writer: `worker`, `epoch`, `positions` | who commits a set of output partitions, under which transactional ID, and from where |
| `sequencer`: `worker`, `epoch` | who announces steps and commits checkpoints |

The number of shards is fixed when the dataflow is created. Keys reach shards by the plan alone, and source partitions are placed like shards. A step names the map version that it
assumes, as it names the catalog version today. So all senders change their destinations at the same step boundary.

## A takeover

A failure, a slow worker and a change of size are the same four actions. They differ only in how long the first precedes the others.

1. **Add a replica.** It restores the last checkpoint, and asks the sequencer for the step ends and the senders for the chunks since then. It holds its output.
2. **Fence** the writers, and the sequencer if it moves, of the old owner. No other writer is touched.
3. **Read** their positions, and the last checkpoint.
4. **Record** the version in which the replica is the owner, with those positions. It drops its held steps up to them.

The other shards keep their state, and wait at most for chunks. These rules make that right:

| rule | without it, the search finds | actions |
| --- | --- | --- |
| Fence before reading the position. | a repeated row | 11 |
| A chunk is identified by both ends of its step, never by a step number. | a wrong state: the old and the new sequencer gave one step different ends | 9 |
| A new sequencer first makes every live copy ignore its predecessor. | a deadlock; with a second failure, a repeated row | 8; 17 |
| It keeps every step end that a live copy knows. | the same | 8; 17 |
| It also ends a step at every stored position, which it reads from the log. The other shard's writer may be between its fence and its successor, so no survivor knows its position. | a repeated row | 15 |
| A sender keeps its chunks, and the sequencer its step ends, until a checkpoint above them is complete. | a deadlock | 2 |
| A copy whose chunks were discarded restores the newer checkpoint. The old owner's files and commits can complete one after the replica has started. | a deadlock | 9 |
| A sequencer commits only checkpoints at its own step ends. One that its predecessor opened is abandoned. | a deadlock: the checkpoint lies inside a step of the new sequencer | 20 |

I had not seen the last rule. The search found it only with three event times and two takeovers. The seventh replaces my first idea, that the map pins the replica's checkpoint: every sender
would have had to confirm the pin before the leader read that checkpoint, which adds a round to every failure.

## The search

The model has two shards that send chunks to each other, one output partition for each, and replaced copies that run on for good. Any copy's chunk may be used, so it covers replicas
whose first complete copy wins. It checks that no row is missing or repeated, and that from every state the live copies alone can commit everything.

| event times | takeovers | states | time | in the test |
| --- | --- | --- | --- | --- |
| 2 | 2 | 125,656 | 1 s | yes, also with each of the first seven rules removed |
| 4 | 1 | 310,517 | 2 s | yes |
| 3 | 2 | 2,286,795 | 14 s | no: it needs gigabytes |
| 2 | 3 | 3,205,339 | 23 s | no |

It **assumes** that a chunk depends only on its identity. It makes the new sequencer's collection one atomic action, has one replica at a time and one exchange, and omits the leader's own failure, side outputs,
cuts and memory limits. The simulation must cover those.

## What exists

| prerequisite | where |
| --- | --- |
| A shard as a unit, with its readers, graph, pages and state files | `Shard`, `CheckpointStore`. `ShardMap` gives each shard's task, and its users assume no ranges. |
| Deterministic chunks | A third of `GraphDriver`'s runs have two replicas with different memory, batches and divisions. Each remote message, output and restored file comes from either. |
| A writer per worker, with epochs inside a generation | `WriterEpochs`, `TransactionalSink.tryStartEpoch`. [Topic isolation](failure-isolation.md) replaces the writers of running tasks with them. |
| A constant number of shards across a loss | `SlotAllocator.canKeepShards`, if they divide evenly enough |

## Where a recovery's time goes

Without a standby, a kill at 2M events/s peaked at 7.5 s, on 32 idle vCPUs with three workers of four threads. This is the timeline of a small one: 60,000 events/s, with all processes on three cores.

| phase | seconds | does a lone shard's takeover shorten it? |
| --- | --- | --- |
| until the leader declares the loss | 1.0 | no |
| fence, positions and activation | 0.2 | a little |
| graphs and restore, here onto another number of shards | 1.2 | no: the new copy needs them too |
| replay of 9.5 s, since the last checkpoint | 3.2 | yes, by the share of the shards that survive, if the lost ones are spread over all threads |

So moves alone will not reach 3 s under load. They need lasting replicas, or a checkpoint interval that follows the replay time.

## Plan

Each step leaves main passing, and enters the simulation with a `Feature` of its own.

1. **Store the map.** Add `movedShards` (shard to task, default empty) to `Generation`, and apply it in `ShardMap`. Let a position record name its writer's shards: `RecoveryReader` derives them from the slots,
   which is wrong once they change under one number. Let `SlotAllocator` keep a surviving worker's shards where they are. No behavior changes yet.
2. **Keep pages across generations.** A restarted shard that stays on its worker takes the pages of its last checkpoint from the old `PageStore`, instead of fetching them.
3. **Planned moves.** Use a new generation number as the map's version, so that links, fencing, `OutputPositions` and the leader's failure work as they do. What changes is that `Worker` hands the `ShardActor`s that stay to
   the new `RunningTask`, at a checkpoint step that the old sequencer announces as its last. Moved shards restore that checkpoint, and the others wait for their first chunks. This needs no retention and no replay.
   The sequencer stays with shard 0. Add a state to `GenerationState`, and test it with cuts, suspensions and a failure in each phase.
4. **Retain chunks.** `StageExchange` keeps the encoded bundles for other workers, by both ends of their step, in pages of the memory account, until a later checkpoint is complete. They are 1 to 5 GB per 5 s at 2M events/s,
   over all workers. Chunks between the shards of one worker are lost together, and need none. Every task keeps the step ends for as long.
5. **Failures.** The survivors keep their shards, and the new sequencer follows the rules above. The lost shards replay those step ends: they read their own source partitions, get the survivors' retained chunks, and drop
   what they would send to a survivor that has finished the step. Survivors finish different steps, so each reports its last per stage. Fall back to a whole restart across a cut, or if chunks are missing.
6. **Lasting replicas.** Senders address every copy of a shard, and the first complete bundle wins. `StandbySink`, `StepPublisher` and the following `SequencerRole` become the replica's held output and the request for step ends.
   `StandbyPolicy` becomes one function from the map, the workers' speeds and their zones to the next version. A dataflow that outgrows one copy then gives half of its shards to the other, without a restart.

## Open

- A failure without a replica replays up to one checkpoint interval on one worker, at the speed of that worker alone. Spreading its shards over all survivors divides that time.
- Whether lasting replicas beat moving shards. The detector needs 0.5 s and a takeover 0.13 s, so a pause under 0.5 s is paid in full today. Only the first complete copy hides those.
