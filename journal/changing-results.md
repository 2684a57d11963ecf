# Changing results

`EMIT CHANGES` and `LATEST` are [defined](../docs/semantics.md#changing-results) by snapshots, so they need no retractions in the output
and none in any other operator. [Performance](../docs/performance.md#changing-results) has the measurements.

## Three operators

| Operator | State per key | At a snapshot |
| --- | --- | --- |
| `LatestRows` | the selected row, and the rows since the last snapshot | retracts the old row and adds the new one, with a weight |
| `RunningGroups` | the aggregates | emits the groups that have had input |
| `ResultChanges` | the last result | emits the results that differ |

Each lists its keys with input in `PendingKeys`, so a snapshot costs what has changed. Rows carry the time 1 ns before their snapshot, and so pass
through the ordinary exchanges, filters and table joins. Without `LATEST`, `RunningGroups` merges the panes of windows, and inherits their sharing, two phases and split keys.

## Decisions

- **A retraction changes one value.** Sums and moments are exact, so they subtract. Every other aggregate reads a B+ tree of counted values, whose nodes are records of the state store.
  An earlier version aggregated the whole group again, which costs a symbol's minute of trades for each cancellation.
- **A retraction joins the version that its addition joined.** Rows carry `$version_time`, so nothing stores the results of a join. After a change of a table, all rows that
  are not permanent are retracted and added again. An index from the table's rows to them would need state for each join.
- **A hot key of `LATEST` is filtered, not split.** Only its last row in an interval matters, so a `RankFilter` drops the others before the exchange. It is bypassed while it removes less than a quarter.
  With a horizon, an earlier row may have become permanent, so there is no filter.
- **Expired keys leave a paged key table one by one.** A sweep starts only when a table has doubled, and rebuilds its whole index. A 15-minute horizon at 200,000 trades/s has 180 million keys.
- **A replacement with other results is refused.** Its differences need the old query's last snapshot, by result key, in another dataflow with another placement.

## Wrong guess

The linear search of a tree's node had 6% of the samples of revised bars. Loading the node's cache lines beforehand changed the share of all insertions only from 10.8% to 10.5%, and was removed.

## The first snapshot without keys

`SELECT COUNT(*) ... WHERE p EMIT CHANGES` must have its row, 0, from the first snapshot after the query's first source row. No operator behind the filter knows that time.

| Option | Outcome |
| --- | --- |
| Turn `WHERE` into a `FILTER` of each call | Not built: joins, subqueries and errors also drop rows. |
| A marker row through `LATEST` and the joins | Not built: every operator between would have to pass it. |
| Count each stream in a second aggregation, and unite *provisional* results over no rows with the real ones | Chosen. `ResultChanges` takes a provisional row only before any other. The union has one row per stream and interval, and the query costs 49 ns per row. |

The first version broke `CREATE QUERY` for these queries. The logical plan did not declare the union, so the provisional strategy was refused, and the admission estimate threw.
The random tests and previews choose no strategy, and the simulation ignores a refused statement. `SimulatedClientTest` now creates each of the simulation's queries.

## Verification

The reference boxes every row, and `LATEST` hides from a sample which source rows matter. The first four rows are from two busy cores, and each includes the earlier changes.

| Change | Run | Verification |
| --- | --- | --- |
| None | bars, 6.8M trades | 81 s |
| Keys, joins and the sample's filter run in parallel; a table join searches a `TreeMap` by one range | funds, 8M trades | stopped after more than 120 s. At 120M trades on 7 cores, it had not finished after 360 s. |
| All keys in one pass. A sample of funds had under 10,000 rows, so it was enlarged again and again, and each pass joined everything. | funds, 12M trades | 111 s |
| `LastRowSelection`: a first scan, without decoding, finds the last time of each key and snapshot | funds, 24M trades | 76 s. At 120M trades on 9 cores: 231 s. |
| `RevisedKeySelection`: a first scan finds the keys of `LATEST` that reach a sampled group, so that sorting and the operator, which has one thread, get only those | bars, 12M trades | 84 s on two busy cores. Without it, 189M trades had not finished after 127 s on 16 cores. |

None of these changes an error record. The range search omits a table row only if a conjunct is FALSE, which prevails over any error. A `WHERE` on the stream
precedes a join only if neither the join's condition nor the row has an error. The two scans apply only to samples, which compare no error records.

## Where the time goes in revised bars

Filling the horizon, 180 million trades, took 216 s on 4 cores: 830,000 trades/s, or at most 4.8 µs per trade. A profile of 12 million trades is flat:

| Part | Share of the worker's samples |
| --- | --- |
| Key lookups, of which the paged table of trade IDs has half | 22% |
| The two trees of each bar | 19% |
| Retractions and additions at a snapshot | 12% |
| Compressing checkpoints | 10% |

A revisable trade still takes about 190 bytes. By their layouts, its row takes 48, its entry for `FIRST_VALUE` and `LAST_VALUE` 32 and a share of a node, its key 8 to 16, the hash index 16, and the
directories of those tables 8 each. The one cheap saving, a row that stores its time once if the horizon's time is the event time, is 8 bytes, and does not apply to a feed with report times. It was not made.
Halving the size needs an append-only log of rows in place of a record per key, and bars that keep only sums until a retraction arrives.

## Costs of constructs

COSTS

## Open

- After a change to a joined table, all rows of `LATEST` that are not permanent are joined again. With a table that changes in every interval, a snapshot costs its selected rows times their matches.
- The directories and the hash index of the keys of `LATEST` cannot move to the disk.
- The admission estimate omits the trees under `LATEST`.
- Without `LATEST`, a checkpoint writes all values of a changed group's percentile or distinct count again.
