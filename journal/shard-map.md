# Shards that stay, and shards that move

## Problem

The unit of failure and of placement was the whole dataflow. Without a standby, a kill at 2M events/s peaked at 7.5 s, and every task restored its state although most of them did not move.
A graceful stop started a second copy of all state. This is the timeline of a small recovery before this work: 60,000 events/s, with all processes on three cores.

| phase | seconds |
| --- | --- |
| until the leader declares the loss | 1.0 |
| fence, positions and activation | 0.2 |
| graphs and restore | 1.2 |
| replay of 9.5 s, since the last checkpoint | 3.2 |

## Options

| option | outcome |
| --- | --- |
| A map that is versioned inside one generation, with a fence per writer | Used for replicas, which need the shortest switch. For moves it would repeat links, positions and the leader's failure for every change of the task count. |
| **The generation number is the map's version, and shards outlive generations** | Chosen. Fencing, positions, holds and the sinks did not change. A change costs 0.06 to 0.13 s in the leader, and new writers and readers in all tasks. |
| A moved shard restores a last checkpoint during the switch | Not built. The upload, the graph and the missing pages would all be in the pause, so it grows with the state. |
| **A follower**, to which the owner forwards the inputs | Chosen for planned moves. One link and no change in the senders. It cannot outrun a slow owner. |

An earlier prototype of the second option kept its log on the heap, and resumed output in 3.17 and 2.37 s against 4.26 and 4.18, at 120,000 events/s. Its code was not kept.

## Failures

The idea is memoization. The next generation repeats the steps since the checkpoint, under their numbers, and a resumed shard answers each stage that it has run from its `StageLog`.
So the survivors need no common step: each is simply ahead by another amount.

- **The leader decides.** Stopped tasks report their steps and shards while it fences, so no round is added, and the catalog has the result. Tasks do not negotiate.
- **Messages within a worker** go by reference and are not logged, because both ends are lost together. A report names the last such step per receiver, and the planner refuses to separate the two before it.
- **Results** for another worker's writer are copied until all tasks have committed them. Those for the own writer are only lent to the sink. One limit for both would let a blocked writer fill every shard's log.
- **Readers are not kept.** New ones begin at the last logged replay point below the committed read position, and drop the rows that the shard has. So side outputs, leader epochs and truncation work as in any recovery.
- **An unfinished checkpoint** is repeated as a plain cut. Its page files that were not stored are retired, so the next checkpoint writes them again.
- **A change of the plan** since the checkpoint restores all shards. A change of a reference table does not, because it is recorded above every announced step.
- **Detection.** An exit closes the leader's link and a peer's. Both together now count at once: 0.02 s, where the confirmation took 0.5 s.

## Planned moves

The catalog does not record a move. The leader repeats a request every 0.2 s, and a move ends when that stops. Nothing depends on a follower until a `Resumption` names it, and one that lags is
only a resumed shard with more steps to repeat. The leader's status pins the follower's checkpoint for the sweeper and the catalog, so the moved shard keeps naming its files.

The shards of a slow worker are restored as after a failure, because a follower would get its input at that worker's speed.

## Mistakes that the simulation found

| mistake | symptom |
| --- | --- |
| A restored shard built a later graph from an old catalog, which was meant only for its first | frames that the receiver could not decode, in 1 of 150 seeds |
| A dataflow without new records switched at once, and left the shards without a ready follower where they were | a new generation every second, so a long replay never ended, in 2 of about 130 seeds |
| The leader waited for the report of the worker that was exiting | a pause of 2 s at each graceful stop |
| Results waited for their commit interval and then for the switch | gaps above 1 s. Tasks now commit every step once the followers are current. |

## A wrong answer that it did not find

With split keys or time slices, a combiner keeps a copy of another shard's key, and an `ASOF` join broadcasts one. Both are sent only in a graph's first step, and no checkpoint has them.
A shard that was restored beside resumed ones lacked them. Hundreds of seeds passed, half of them with split keys; the work on replicas met the same cause, and a test with a frame of 500 rows then showed wrong counts.
Such a plan now resumes no shard, and moves through a standby.

## The search

`ShardTakeoverTest` searches a model with two shards that send chunks to each other, one output partition for each, and replaced copies that run on for good. It checks that no row is missing or repeated,
and that from every state the live copies alone can commit everything. It assumes that a chunk depends only on its identity, which a third of `GraphDriver`'s runs check.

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

| event times | takeovers | states | time | in the test |
| --- | --- | --- | --- | --- |
| 2 | 2 | 125,656 | 1 s | yes, also with each of the first seven rules removed |
| 4 | 1 | 310,517 | 2 s | yes |
| 3 | 2 | 2,286,795 | 14 s | no: it needs gigabytes |
| 2 | 3 | 3,205,339 | 23 s | no |

A resumption fences all writers, so it meets the rules as a recovery does, and by repeating the longest journal. The model omits the leader's failure, side outputs, cuts and memory limits, which the simulation covers.

## Measurements

Each is **one run** of the first build with followers: three workers of two threads, six shards and one copy, at 300,000 events/s, with the broker and the clients on the same eight cores.
The sampled output equals the reference. The old build was not run beside it. Between the events, the highest latency of a second is 0.5 to 0.9 s.

| event | `standard.sql`: highest latency, longest gap | four queries on 5 million symbols | time to prepare the move |
| --- | --- | --- | --- |
| SIGTERM | 1.25 s, 1.0 s | 1.15 s, 0.55 s | 8 s; 11 s |
| the worker returns | 1.6 s, 1.3 s | 1.3 s, 0.6 s | 10 s; 16 s |
| SIGKILL | 1.2 s, 0.7 s | **5.1 s, 3.6 s**, for a kill 0.7 s after the previous move | |

A worker that was stopped for 270 ms of every 300 lost its shards after 3.0 s, and latency peaked at **7.5 s**. Those cores were overloaded before the fault, with up to 1.9 s, so it does not compare
with the 3.7 to 5.4 s of the [standby's way](slow-workers.md). Time both on an idle machine.

From the exit to the activation took 0.08 s. [Later runs](failover-stalls.md#final-runs) had 2M events/s.

## What stands in the way

- **Plans with split keys or time slices restore all shards.** The owners would have to send those copies again after every checkpoint, which needs the stages to drain there, and for time slices is all state.
- **A change of the number of shards still copies all state**, through a standby. A count that also suits twice the workers needs two shards per thread from the start, whose smaller tiles cost every event. Splitting one shard's files is not built.
- **A failure replays up to one checkpoint interval** for the lost shards, and that interval grows with the state.
- **A slow worker** counts as slow only after 1 to 2 s, and the restore follows that.
- **The first checkpoint interval after a plan change** has no resumption.
- Slots beyond two shards per thread, or an uneven remainder, divide the keys again after the recovery.
