# F5: A first query with a future start delays 'latest'

- State: fixed
- Test: `QueryStartTest.startsAtLatestBesideAQueryWithAFutureStart`
- Found by: the independent test of the query lifecycle

A plain `CREATE QUERY` started tomorrow, because the primary dataflow had the first query's start and drops all rows before it.

A first query whose start is ahead of the clock now creates its dataflow at `'latest'`, and enters its plan later. That is not enough for a replayed
feed, a stored catalog of 0.2.0, or the start after a gap. So `'latest'` also never joins a dataflow that still awaits a later start. It
runs in a catch-up dataflow instead, which merges once the stream reaches that start.

Cost: such a first query scans the topic's tail. In the second case, live queries are listed as `catching-up` and have no standby until the merge.

## Every place that computes a start, a cut or an origin

Each was read against several inputs, future starts, dropped tables and idle streams. Replacements and resumptions have their own files.

| Place | Time | Result |
| --- | --- | --- |
| `QueryPlacement.joinAtNextCut` | the maximum of all inputs' tails, the cut and the dataflow's start | This bug |
| `StreamTail.boundLatestNanos` | the tail of a stream with a dataflow | K15. The cache is keyed by table and topic ID, so a dropped table leaves none. |
| `QueryPlacement.startDataflowAtLatest`, `LatestStart` | a first query's time and points | K3. Each input's points are found for the common time. |
| `QueryPlacement.tryJoinAny`, `startFromMarks`, `StartPoints` | a given start | Right: it joins no dataflow with a later start or cut |
| `QueryVersion.listStartPoints` | a joining query's points | Right: marks at or below its start, by input |
| `GapResumption.findEarliestCutNanos` | the start after a gap | Includes a failed dataflow's start, which is no longer ahead of the clock |
| `HoldProtocol`, `Recovery.computeEarliestCutNanos` | the earliest cut | Right: a dataflow that awaits its start reports the beginning |
| `DataflowMerger.proposeMerge` | a merge | F53, F2 |
| `QuerySuspension`, `FailedQuery.findCutNanos` | a suspension | Right: at least the query's entry, and its merge |
| `QueryRemoval.endQuery` | a drop | F59. A version that has not started is removed. |
| `ReferenceChanges.applyAtCut` | a reference change | F21 |
| `SideOutputOwnership.planPass` | a pass's points | F3 |

The script passes after the fix.
