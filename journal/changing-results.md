# Changing results

`EMIT CHANGES` and `LATEST` are [defined](../docs/semantics.md#changing-results) by snapshots, so they need no retractions in the output
and none in any other operator. [The manual](../docs/changing-results.md) has the measurements.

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

## Open

- A revisable trade of OHLCV bars takes 190 bytes, so that horizon takes 34 GB. The directories and the hash index of its keys cannot move to the disk. It has not been run at that size.
- An aggregate without `GROUP BY` has its row from the first snapshot with an input row that passes `WHERE`, not from the query's first row.
- The admission estimate omits the trees under `LATEST`.
- Without `LATEST`, a checkpoint writes all values of a changed group's percentile or distinct count again.
