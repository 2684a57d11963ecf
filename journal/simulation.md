# Deterministic simulation

The real coordinator, worker, exchange and sink run on a seeded scheduler with a simulated network and log. A passing
seed means little unless the scenario can fail, so `scripts/mutation-test` removes one invariant at a time and counts the
seeds that notice. It compiles one changed class ahead of the build, so the engine needs no switches for this.

Each cell is failing seeds of seeds run. A run has 300 seeds, and stops after about ten failures.

| Removed invariant | First scenario | Strengthened | Seeds per detection |
| --- | ---: | ---: | ---: |
| Position in the same transaction as its rows | 10 of 132 | 10 of 126 | 13 |
| A position never decreases during a replay | 11 of 41 | 11 of 31 | 3 |
| Fencing | 10 of 30 | 10 of 46 | 5 |
| Open the writers, then confirm the generation | 10 of 240 | 5 of 300 | 60 |
| Read to the true end | 11 of 67 | 10 of 63 | 6 |
| A checkpoint waits for its output | 1 of 300 | 10 of 130 | 13 |
| Watermark at the replay offset | 1 of 300 | 8 of 300 | 38 |
| A cut is above all committed positions | 11 of 96 | 11 of 82 | 7 |
| Sequencer hold | 11 of 48 | 10 of 41 | 4 |
| Reader hold | 10 of 195 | 11 of 167 | 15 |
| Step credits | **0 of 300** | 10 of 14 | 1.4 |
| Limit of uncommitted output | no check existed | 5 of 300 | 60 |
| A reader that is ahead stops fetching | no check existed | 6 of 300 | 50 |

The first five rows and the cut were last measured before the final change to the feed.

## What was added

- **Output slower than state.** A fault delays only the output writers' commits, then kills the worker. Random delays had
  rarely let a whole checkpoint overtake one commit.
- **Statements during a replay.** A fault kills a node, delays source fetches and issues a statement. It gained little:
  that mutation was already caught by one seed in nine.
- **A long stall.** One seed in eight pauses a partition, or a worker's commits, for 40 s under load and then checks the
  reader's and the sink's bytes. Results alone can never reveal an unbounded buffer.
- **Steps in progress.** We expected the long stall to catch missing credits too, but it did in only 1 seed of 300,
  presumably because a full sink also stops its own reader. Tasks now report the most steps that they had in progress.
- **Feeds of mostly heartbeats.** The first guess for the replay watermark was more late records, which caught 1 and then
  0 of 300. Rows before a replay offset lie below the checkpoint, so a record that is late because of them is dropped by
  the replay anyway. The stored watermark matters mainly when a heartbeat raised it.

## What the simulation missed

Real processes showed three liveness defects that the models could have shown (`fault-injection.md`). The scenario's faults
last at most 6 s, and it asks for progress only after they end. `AvailabilityTest` now holds such faults and requires
output meanwhile. The simulated log has no replicas, so a deposed partition leader remains outside it.

## What many seeds found

At commit `1310584`, five seeds of a large run (`scale.md`) showed a real duplicate. A catch-up dataflow could step
past the time of its merge, and after a restart both dataflows committed those rows. The fixed set of 150 seeds had not
shown it. Its regression test is a directed one, because a seed stops reproducing a failure as soon as the engine sends
one more request.

After that fix, at `a2be640`, 60,494 seeds passed and 6 failed. None of the six has a wrong or repeated row.

| Seeds | Report | Finding |
| --- | --- | --- |
| 2069033, 2109837, 2371468 | the audit misses a side-output record | They pass if the audit reads 3.5 s later. It appears to see a checkpoint before the delayed marker of an earlier commit. |
| 2291704 | an acknowledged query is not current | It passes if the check runs 3.5 s later. The transient state is not identified. |
| 2459002 | a late record is missing | An empty partition joined after the final watermark advance and holds the table, so the reader has not reached that record. |
| 2589686 | no statement is accepted within 120 s | All nodes are up, and catch-up dataflows are still being created and merged. It passes with longer waits. |

The scenario and the audit are unchanged, so these six remain failures.
