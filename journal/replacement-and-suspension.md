# Keeping state across replacements and suspensions

## Problem

Four faults were reported against 8f81eaf. They have one cause: a version of a query had only a start and an end, and its
state lived exactly between the two.

| Action | Result |
| --- | --- |
| `CREATE OR REPLACE` with unchanged SQL | A day's volume fell from 77,916 to 100 |
| `RESUME` of an `OVER` query after retention had passed its start | Refused, even with a bounded frame |
| `'max-state' = '5 MB'` with a replacement due at midnight | 30 MB, still running |
| `DROP` of a dataflow's last query | 15 windows had 91 of 200 symbols |

Only the chosen options below were built, so the others have no measurements.

## The meaning of a version stays the same

A version's results are those of its plan over the rows from its start, and it writes an interval of them. The new
**entry time** says when it enters the physical plan, and where its state comes from. The reference executor ignores both and
computes every version from its start. So it needed no change, and it checks each transfer of state independently.

## Which state is still valid

Node IDs and call names are digests of their meaning and of the start time. A new version with the old start and cohort
therefore finds the old operators at the plan change, as any shared operator is found.

The first rule, "all node IDs and calls exist in the old plan", was wrong on reading the planner. Conditions on keys follow
the operator, so `symbol = 'A'` and `symbol IN ('A', 'B')` have one ID, but demand pushdown has kept B out of the state. The rule
also compares the demands.

| Option for a plan that needs some new state | Outcome |
| --- | --- |
| Add the new calls to the old operator, and switch after one frame | Never exact for `ROWS` frames of rare keys. Calls with one start also share their row count, so a late one would read rows that it never had. |
| Rebuild only the new calls, and join the states by key | Needs a merge in every state layout, and reads the same records |
| Rebuild everything in a catch-up dataflow | Chosen. It refuses one case that the first option could serve: a bounded `RANGE` call added beside an unbounded one whose start has expired. |

The first version replayed every `ROWS` frame from the query's start. That would have refused any change to a day's volume
once the query was older than the retention, although only one day matters. A key that truncates the event time now bounds the replay.

## When a rebuilt version takes the output

| Option | Outcome |
| --- | --- |
| End the old version at the statement | The time is known at once, but output stalls for the whole rebuild |
| Switch between two dataflows at any time | Their writers could commit out of order, so the sequencer would need another kind of stop |
| Switch after the merge, in one dataflow | Chosen. Both versions then have the same writers. |

State whose checkpoint exceeds the merge's timeout never merges. Both dataflows stand at the merge time when it is canceled,
so the switch is recorded with the cancellation if the primary has committed up to there. A change of windows needs a later
boundary, and still waits for a merge.

The statement does not wait for the switch. A script of replacements would otherwise read the topic once for each.

## Saving a suspended query's state

| Option | Outcome |
| --- | --- |
| Keep the operators without input | Frees no memory, and a shared operator continues anyway |
| Keep the dataflow's checkpoint at the cut | Its topic is truncated from the front, so every later checkpoint would stay too |
| Let the coordinator copy the query's part | The state that was too large for the workers passes through one process |
| Each task writes a snapshot to a topic of the query | Chosen |

A task takes the snapshot when it switches plans, and stores it before its next state file. So a checkpoint after the cut
proves that the saved state is complete, and a recovery from an earlier one saves it again. On a stalled watermark no
plan is switched, and `RESUME` takes over the operators.

The resumed query needs operators of its own, because it merges beside the ones that it once shared. But its snapshots
contain call names that derive from the old cohort. Rewriting them would depend on each operator's layout, so a query
records that cohort for its column names, and uses the new one only for node IDs.

## A limit during a pending replacement

Canceling the replacement would undo an acknowledged statement. Ending only the old version would lose its open window without
a trace. So the whole query is suspended, and it resumes with the new definition from the end of the last window that was emitted.

## Dropping the last query

The statement fenced the writers, each at its own last commit. It now records a cut like any other drop, and the coordinator
removes the dataflow after the next checkpoint. The simulation had missed this because the verifier sees only queries
that are still in the catalog; the simulated client now remembers the dropped ones.
