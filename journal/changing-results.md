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
| `RevisedKeySelection`: a first scan finds the keys of `LATEST` that reach a sampled group, so that sorting and the operator, which has one thread, get only those | bars, 12M trades | 84 s on two busy cores. Without it, 189M trades had not finished after 127 s on 16 cores. With it, they took 58 s on 32. |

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

A preloaded run of 189 million trades on 24 threads peaked at 57 GiB resident, with the heap. The state of a revisable trade was not measured again, and its layout is that of the earlier 190 bytes. By their layouts, its row takes 48, its entry for `FIRST_VALUE` and `LAST_VALUE` 32 and a share of a node, its key 8 to 16, the hash index 16, and the
directories of those tables 8 each. The one cheap saving, a row that stores its time once if the horizon's time is the event time, is 8 bytes, and does not apply to a feed with report times. It was not made.
Halving the size needs an append-only log of rows in place of a record per key, and bars that keep only sums until a retraction arrives.

## Costs of constructs

`scripts/sql-costs` at 6804d2e4, in ns per input row, on one core of a busy AMD EPYC machine, where a factor of 1.7 is noise. The small input has 102,400 rows and the large one 2,048,000. The long case has a table of
1,000,000 rows (100,000 after `LATEST`) instead of 10,000, as many keys of `LATEST`, or a window of 100 s instead of 2 s. The small input does not fill that state.
`changing_items` gets 5,000 changes a second, as a table from a topic does, and its figures include writing them.

With the short state, 20 times the input raises no cost beyond the noise, except that of `MEDIAN` without a window, whose tree grows. A state 50 to 100 times as large costs up to 5.1 times as much.
Ten times the keys of `LATEST` beside a changing table cost 5.7 times as much, because each snapshot joins them all.

| construct | short, small | short, large | long, small | long, large |
| --- | ---: | ---: | ---: | ---: |
| `price` | 71 | 68 |
| `ERF(price / 100)` | 247 | 244 |
| `(quantity >> 2) & 7` | 48 | 45 |
| `trade_time::DATE - DATE '1969-01-01'` | 53 | 51 |
| `trade_time::TIME BETWEEN '00:00:05' AND '00:02'` | 39 | 37 |
| `newton(newton(newton(newton(1, price), price), price), price)` | 52 | 50 |
| `java_half(price)` | 75 | 74 |
| `items: 10 matches` | 984 | 821 | 2267 | 1581 |
| `items: 10 matches after LATEST` | 254 | 401 | 2334 | 1902 |
| `items: EXISTS` | 100 | 88 | 774 | 161 |
| `items: IN (SELECT)` | 99 | 89 | 787 | 159 |
| `items: primary key` | 116 | 113 | 237 | 200 |
| `items: range with 1 match` | 395 | 386 | 1117 | 853 |
| `changing_items: 10 matches` | 2149 | 1490 | 3570 | 4664 |
| `changing_items: 10 matches after LATEST` | 677 | 719 | 2727 | 4115 |
| `changing_items: EXISTS` | 278 | 322 | 1130 | 1523 |
| `changing_items: IN (SELECT)` | 307 | 419 | 1186 | 1396 |
| `changing_items: primary key` | 180 | 198 | 478 | 575 |
| `changing_items: range with 1 match` | 645 | 703 | 2268 | 2571 |
| `EMA with a variable alpha` | 69 | 70 |
| `Java aggregate` | 110 | 105 |
| `ROWS that end earlier` | 78 | 58 | 80 | 71 |
| `RANGE that ends earlier` | 280 | 261 | 210 | 252 |
| `RANGE that ends later` | 285 | 246 | 201 | 246 |
| `ROWS: APPROX_COUNT_DISTINCT(trade_id)` | 281 | 278 | 176 | 242 |
| `ROWS: APPROX_PERCENTILE(trade_id, 0.9)` | 161 | 103 | 189 | 205 |
| `RANGE: APPROX_COUNT_DISTINCT(trade_id)` | 403 | 347 | 274 | 394 |
| `RANGE: APPROX_PERCENTILE(trade_id, 0.9)` | 314 | 228 | 317 | 364 |
| `TUMBLE: APPROX_COUNT_DISTINCT(trade_id)` | 267 | 270 | 94 | 117 |
| `TUMBLE: APPROX_PERCENTILE(trade_id, 0.9)` | 90 | 71 | 64 | 62 |
| `HOP: APPROX_COUNT_DISTINCT(trade_id)` | 356 | 377 | 906 | 1930 |
| `HOP: APPROX_PERCENTILE(trade_id, 0.9)` | 146 | 96 | 383 | 202 |
| `CUMULATE: APPROX_COUNT_DISTINCT(trade_id)` | 213 | 312 | 318 | 438 |
| `CUMULATE: APPROX_PERCENTILE(trade_id, 0.9)` | 117 | 80 | 144 | 107 |
| `FULL JOIN of windows` | 48 | 39 | 30 | 27 |
| `NTILE within a window` | 51 | 38 | 33 | 27 |
| `PERCENT_RANK within a window` | 49 | 35 | 35 | 25 |
| `ROLLUP` | 91 | 83 | 42 | 36 |
| `SUM within a window` | 43 | 32 | 35 | 25 |
| `EMIT CHANGES: AVG(price)` | 42 | 38 |
| `EMIT CHANGES: SUM(CAST(price AS DOUBLE))` | 48 | 40 |
| `EMIT CHANGES: MAX(price)` | 39 | 35 |
| `EMIT CHANGES: MIN(trade_id)` | 38 | 33 |
| `EMIT CHANGES: FIRST_VALUE(price)` | 42 | 37 |
| `EMIT CHANGES: STDDEV(price)` | 81 | 72 |
| `EMIT CHANGES: CORR(price, quantity)` | 121 | 107 |
| `EMIT CHANGES: ARG_MAX(trade_id, price)` | 63 | 57 |
| `EMIT CHANGES: MEDIAN(price)` | 567 | 1458 |
| `EMIT CHANGES: COUNT(DISTINCT price)` | 194 | 153 |
| `EMIT CHANGES: APPROX_COUNT_DISTINCT(trade_id)` | 202 | 195 |
| `EMIT CHANGES: APPROX_PERCENTILE(trade_id, 0.9)` | 325 | 112 |
| `EMIT CHANGES: SUM(quantity) FILTER (WHERE side = 'S0')` | 59 | 56 |
| `EMIT CHANGES without keys` | 39 | 35 |
| `LATEST: AVG(price)` | 660 | 629 | 980 | 1166 |
| `LATEST: SUM(CAST(price AS DOUBLE))` | 780 | 770 | 991 | 1394 |
| `LATEST: MAX(price)` | 1158 | 1185 | 1332 | 2202 |
| `LATEST: MIN(trade_id)` | 1024 | 1016 | 1231 | 1686 |
| `LATEST: FIRST_VALUE(price)` | 1139 | 1138 | 938 | 1412 |
| `LATEST: STDDEV(price)` | 811 | 711 | 901 | 1198 |
| `LATEST: CORR(price, quantity)` | 922 | 761 | 1038 | 1247 |
| `LATEST: ARG_MAX(trade_id, price)` | 1190 | 1216 | 1359 | 2428 |
| `LATEST: MEDIAN(price)` | 1199 | 1178 | 1221 | 2019 |
| `LATEST: COUNT(DISTINCT price)` | 1276 | 1113 | 1466 | 2338 |
| `LATEST: APPROX_COUNT_DISTINCT(trade_id)` | 1093 | 1220 | 1663 | 3641 |
| `LATEST: APPROX_PERCENTILE(trade_id, 0.9)` | 950 | 826 | 1182 | 1429 |
| `LATEST: SUM(quantity) FILTER (WHERE side = 'S0')` | 827 | 824 | 1104 | 1419 |
| `LATEST with a horizon` | 1206 | 1368 | 1022 | 1687 |

## Open

- After a change to a joined table, all rows of `LATEST` that are not permanent are joined again. With a table that changes in every interval, a snapshot costs its selected rows times their matches.
- The directories and the hash index of the keys of `LATEST` cannot move to the disk.
- The admission estimate omits the trees under `LATEST`.
- Without `LATEST`, a checkpoint writes all values of a changed group's percentile or distinct count again.
