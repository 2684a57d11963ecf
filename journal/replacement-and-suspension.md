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

## Rules in release 0.4.0

If the windows of any branch change, the switch is at a boundary of both definitions, so no window is missing or repeated.
A join that delays a window's results delays its boundaries too. The windows on the right of an `ASOF` or `LEFT` join do not count. `DESCRIBE` shows its time.

The [join delay](../docs/semantics.md#several-streams) of a branch can only grow, and only with `'state' = 'empty'`. The new definition continues at the next left row, and is refused if it has windows or the old branches have different delays.
For a shorter delay, create the new definition under another name, with a `'start'` that covers the rows you need.
The branches of a `UNION ALL` are compared in order, and one statement can either add or remove some, if the longest delay stays.
If their delays or sessions differ, that statement must leave the other branches unchanged.
Of two such branches, one statement can change the filters, joins, windows or values that distinguish them in only one. Adding or removing a column, or changing what they share, is allowed.
If only their windows differ, it can change both, and switches at a common boundary.
Likewise, adding or removing `SESSION` windows, or changing their gap, needs `'state' = 'empty'`, which discards the open sessions.
A record key keeps its partition, also if the types of the key columns change.
Changing the keys of `SESSION`, or a filter, join, union or window that decides its rows, needs `'state' = 'empty'`.
So does adding, changing or removing an aggregate argument or a key that can fail, at or below the session, because an error removes its row: `SUM(100 / x)`, but not `SUM(x)`.

If the query [fails](../docs/query-lifecycle.md#when-one-query-fails) before it reaches that time, the leader writes all partitions up to the latest one's last commit, with a delay that doubles
after each failed attempt. Until then the query keeps its name and its tables. `DROP QUERY q PURGE` gives those rows up, as does the deletion of the topic, or the expiry of their source records.

Both take `'unlimited'`. A query above a limit ends at a recorded event time, and the others continue. Its state
moves from memory to the topic `bullpen.checkpoints.ID`, which is deleted once the query has resumed or is dropped.
It has committed exactly its results before that time. `SHOW QUERIES` lists it as `suspended`, with the time
and the reason. Limits are checked twice a second, and large state as rarely as every 5 s, so state can overshoot. A shared operator counts in full for each of
its queries, and they are suspended one at a time, newest first.

All queries together may keep as much state as a worker's [memory and disk](../docs/memory.md) allow, whatever their own limits. Above that, the coordinator
suspends as many of the largest as it takes, dividing a shared operator equally among its queries. The loss of a worker
moves its state to the others, so [leave room for that](../docs/memory.md#what-stops-a-query). The coordinator resumes such queries once workers with more threads
in all run the tasks, and `'parallelism' = 'auto'` asks for those threads. After adding only heap or disk space, resume them yourself.

A definition with other windows can continue from the last result only if that divides no window of either definition, or for `HOP`
and `CUMULATE` no slide. Otherwise the old definition first resumes, without the limits that were set for the query, until the next boundary of both.

While a replacement is pending, each definition has its own limits. Exceeding them suspends the query, and `RESUME` continues
with the new definition in the same way. A pending `'state' = 'empty'` keeps its time. A rebuild that exceeds its limits is suspended alone: the old definition keeps the output.

A failure stops each result partition at its own last commit. Before a drop, another definition or `'start' = 'latest'` takes effect,
the old definition therefore writes all partitions up to the latest of those commits. Replacements since the checkpoint each
keep their interval. If a definition cannot write, because the topic still refuses its rows
or retention has removed their records, the statement fails. Only `DROP ... PURGE` and the statements that ask for a gap succeed, the latter with a notice:
that gap begins at each partition's own last commit, and the query can then be dropped. `bullpen verify` compares such a query too.
Shared state that does not fit fails each of them.

The `detail` of `SHOW QUERIES` counts the rows that an inner join has dropped since the plan or the table last changed,
with up to three recent keys. Where the plan joins after a partial aggregation, it counts partial aggregates. A shared
join also counts rows that the query would have filtered out later. `LEFT JOIN` keeps such rows.
