# The shard map and the takeover of one shard

**This is a design. No engine code implements it yet.** `ShardTakeoverTest` checks its protocol.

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

## What must come first

1. **Deterministic chunks.** A chunk must carry its own strings, and partial aggregates must leave at points that the step fixes, not under memory pressure. Test it by running a step on two graphs with different
   memory and comparing the rows of their chunks.
2. **Retained chunks.** They are the exchange's bytes for one checkpoint interval: 2M events/s at 100 to 490 bytes are 1 to 5 GB per 5 s over all workers, before compression. They go in pages of the
   memory account. Chunks between shards of one worker are lost with it, and need no retention, unless only some of its shards move; encode those from the step at which the replica is added, and restore from the next checkpoint.
   An alternative for the first exchange costs no memory: the sender reads the source again.
3. **State files per shard,** so that a restore reads one shard.
4. **A writer per worker,** with a transactional ID of (dataflow, writer, epoch) in place of (dataflow, generation, task).

Then, in this order, each with the simulation: the map with whole-dataflow takeovers as today; planned moves of shards that are not the sequencer's; the sequencer's move; failures; lasting replicas.
`StandbySink`, `StepPublisher` and the following mode of `Sequencer` then become the replica's held output and the request for step ends. `StandbyPolicy` becomes one function from the map, the
workers' speeds and their zones to the next version.

## Open

- A failure without a replica replays up to one checkpoint interval on one worker, at the speed of that worker alone. Spreading its shards over all survivors divides that time.
- Whether lasting replicas beat moving shards. The detector needs 0.5 s and a takeover 0.13 s, so a pause under 0.5 s is paid in full today. Only the first complete copy hides those.
