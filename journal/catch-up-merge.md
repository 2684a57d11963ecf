# Merging a catch-up dataflow into the primary

## Problem

A query that started in the past kept its own dataflow, so the topic was fetched and decoded twice for as long as the
query existed. A pause of a second in a script of `'earliest'` queries had the same lasting cost.

## Options

Only the chosen one was built, so the others have no measurements.

| Option | Outcome |
| --- | --- |
| Start the query in the primary too, and switch when its state has converged | Never converges for unbounded frames, or for `ROWS` frames of rare keys |
| Both checkpoint at one cut, and a new generation restores from both | Every other query waits for a fence and for a restore of all its state |
| Hand over operators in memory | A replay across the cut still needs the state in the log, and both dataflows need the same tasks |
| The catch-up dataflow checkpoints at the cut, and the running primary loads those files | Chosen. The primary waits for one checkpoint of the merged queries alone. |

Loading is part of the plan change at the cut, so a recovery that replays the cut loads the same files by the same code.
The files are deleted once the primary has a checkpoint strictly after the cut. One at the cut still has the old plan.

Two dataflows may hold different state under one name, since a window that started later has seen fewer rows. The ID of
the catch-up dataflow is therefore part of its queries' state names. The cost is that they never share state with others.

## Cuts at the current position

A cut used to be 1 ns above the last step, which a stalled watermark never reaches. That blocked a dropped query's name,
and would have blocked merges. Allowing the current position has a race: tasks built the next graph when they finished a
step, each from its own catalog version. They now build it when the next non-empty step is announced, after which no
statement can change the plan for that time. An empty step first emits the partial aggregates of the old plan.

## Suspension

Keeping a suspended query's state defeats a state limit, and resuming with empty state loses results. A version of a
query now has an output start besides its start, so it can rebuild state from the source and continue exactly. The same
field replaces `HOP` queries.

## Faults found

- The simulation showed duplicate rows after two `RESUME` statements: the first left the old version marked as suspended.
- With commit markers delayed by up to 3 s, one seed accepted no statement. A hold timed out after 1 s, and its retry
  wrote another catalog version that the workers had to see within 1 s again. The timeout is now longer while a live
  worker is behind. The first guess, that background actions were starved, was wrong.
- Reading the code showed that the writer of an output depended on the query ID, so two versions of a query could commit
  out of order. It now depends on the name.

## The wait before a merge

On a real cluster, a dataflow once merged about 20 s after it had caught up. The code had two waits that add up to that.
A merge was proposed only after a periodic checkpoint, 5 s apart, had shown that the side outputs were committed. And an
attempt that missed its 1 s timeout was followed by a pause of ten timeouts.

The merge takes a checkpoint of its own, so the first attempt now tests the side outputs on that one, and is canceled if
they are incomplete. A pause of three timeouts was written first and discarded, because a merge that always fails would
then stop the primary for a quarter of the time. The pause now starts at 2 s and quadruples.

With a feed of 500 trades/s on a loaded 8-core machine, two `RESUME` statements and one `'earliest'` query were each
running in the primary 5 s after the statement. Most of that was the start of the catch-up dataflow. The merges took 782,
651 and 625 ms, and the output equaled the reference.

## Sharing state after a merge

| Option | Outcome |
| --- | --- |
| Combine the states of two equal operators | They differ in calls, start times and the keys that demand filters admit, so every state layout would need a merge by key. Not built. |
| Start a second version in the shared state, and switch after one window size | Exact for windows, never for `ROWS` or unbounded frames. `CREATE OR REPLACE` with the same SQL does this, and a test confirms equal output. |
| Let the coordinator do that after each merge | It would change the query's ID and displayed start without a statement, and gains nothing unless an equal operator exists. Not built. |
| Let a merged query use the operators of a running query that has the same start and covers its calls | Exact, but that query can be suspended at a checkpoint before the switch, and the state would then not exist. It needs a recorded switch that a failure can undo, also in successors. Not built. |

What sharing could gain, from single runs of `bench-graph`. Cells are ns per event and MB of state:

| queries | created together | 50 or 100 start times | 300 merges |
| --- | --- | --- | --- |
| `standard.sql` | 667; 447 | 679; 478 | **837; 822** |
| mix 1 | 4,239; 257 | 4,154; 256 | 4,195; 303 |
| mix 5 | 3,606; 181 | 3,558; 172 | 3,595; 198 |

## Rules in release 0.4.0

`SHOW QUERIES` lists it as `catching-up`, with the records read so far. A new dataflow starts 1 s after its last query, or up to 30 s
later while a `CREATE QUERY` on its streams is running, so queries that are created together share one pass.

When it is at most 0.5 s behind the primary and 2 s ahead of it, it **merges**: both stop at one event time, the catch-up dataflow takes a checkpoint, and
the primary loads that state and continues with all queries. If the checkpoint takes more than 1 s, the primary continues
alone. The merge is tried again after 2, 8, 32 and then every 128 s, with timeouts of 2, 4 and then 8 s. One merge runs at a time in a cluster, and waiting dataflows take turns.
Because a merge stops the primary, it waits, for at most 3 minutes, until the primary's latency has been under 0.6 s for 3 s.
The catch-up dataflow's results continue meanwhile, and also while the primary is far behind or has a start that the stream has yet to reach.

The workers hold the state of both definitions until the switch. If a rebuild's merge times out, or the old definition's dataflow cannot merge yet, the switch does not wait for a merge:
that dataflow pauses at the time of the switch until it has committed its output.
