# One plan for all queries

## Problem

Every task derives the plan again whenever the queries change. State must stay where it is, and keep its name, when an
unrelated query arrives. Yet the cheapest path to an operator depends on the other queries.

## Decision

Planning has two steps. The first sees one query, and fixes the name and placement of its state. The second sees all
queries, and decides only what is empty at a cut: exchanges, filters, joins and panes. A test plans each of the 600
workload queries alone and all together, on three source layouts, and compares the state.

The options below were decided by reasoning. None was timed against its alternative.

| question | options | choice |
| --- | --- | --- |
| Is the strategy part of a window's state name? | If it is, `key` and `two-phase` queries duplicate state. If not, one state could get two inputs. | It is not. `two-phase` means "add no exchange of rows", so it uses the exchange of a `key` query when there is one. |
| When does a sector window roll up from symbol panes? | Always, or only if those panes exist. For (sector, venue), "always" creates up to 320,000 (symbol, venue) groups to produce 88. | Only if they exist. |
| Does a condition on a joined column follow a shared `OVER`? | It would remove ten operators from the standard workload. | No. After a symbol changes sector, its frame would hold rows that the query filtered out. |
| Is `a AND b` split when only `b` can fail? | Filtering by `a` first shares more. | No. For a NULL `a` and a failing `b`, the conjunction is an error that must be reported. |

## Wrong guesses

- Key predicates always follow the shared operator, which seemed to force a lone watchlist to keep state for all keys.
  It does not: a query sees no row before its start, so the operator's input may be narrowed to the union of the
  current watchlists without renaming the state. `DemandPushdown` does that for `=` and `IN`. A lone `LIKE` on the key
  still keeps all keys.
- The first version treated an order by key X as an order by (X, Y), and window results as ordered by their key. Both
  hold, but `OVER` also needs each key's rows to be adjacent. An order now satisfies only itself (eacc5a2).

## Measurements

Thread CPU time on a shared, busy 8-core machine, in a JVM that had run the planner's tests: eight consecutive plans of
1,000 queries (2,486 nodes) took 88, 73, 91, 56, 41, 38, 38 and 37 ms. The standard workload has 908 nodes, of which 80
see source rows.

## Rules in release 0.4.0

| operator | purpose |
| --- | --- |
| `Exchange` | Moves rows between [shards](../docs/architecture.md#dataflows-tasks-and-steps), which plans and this page call tasks, and with `merge` sorts them. With `routing=local` no row changes task. `cluster` lists the columns by which its keys are [ordered](#row-order-for-windows). `split_by_time` lists frequent keys, which a pane with `split_keys_to` returns to their owners. Exchanges with the same input and routing send each row once. |
| `ErrorFilter` | Removes and reports rows whose key or argument is an evaluation error. |
| `TileSort` | Makes the rows of each tile adjacent by key, for the panes above it. |
| `Over` | Computes frames. `other_calls` counts those of other queries. |
| `PaneAggregate` | Aggregates the longest interval that divides all its windows. With `combining` it reads finer panes. |
| `WindowMerge` | Combines panes into final windows. If it is the only consumer of a `PaneAggregate` in its shard, it takes the rows itself: that pane has no `actual:` line, and the filters between the two count rows. |
| `RankFilter` | Removes rows that cannot be within a Top-N's limit, before they are exchanged. It needs a first sort key that is no string. |
| `AsOfJoin`, `IntervalJoin` | Joins two inputs, of which the left is printed first. `right_time` is the range of a match, relative to its left row. `$right_time` and `$age_nanos` are the time and the age of the match. |
| `Union` | Passes on the rows of its inputs where they are. A later exchange merges them, if an operator needs their order. |
| `RowNumber` | Ranks the results of a window. |
| `TopRows` | Keeps the best rows of each key and pane, and ranks them when a window ends. Queries with the same order and limit share it. |
| `SessionGroups` | Aggregates the open session of each key. Only queries with the same start time share it. |
| `SessionStarts` | Appends the start of each row's session, as a further key of the `Over` above it. That frees a key after `key_timeout`. |
| `FilledWindows` | Adds the windows of `GAP_FILL`, up to `limit` after each result. |

- A query that merged after catching up shares exchanges, filters and panes, but keeps its own frames and window merges.
- A join on a window's key runs once per key and pane. For `OVER` it stays before the frame, because a frame outlives
  versions of the reference table.
- A window by a coarse key, such as a sector, is computed from another query's finer panes if there are any with a key of one column,
  unless it has distinct counts or percentiles. Otherwise its pane follows the exchange with the most filters. The panes behind one exchange share their predicates,
  joins, arguments and key lookups, and each updates only the groups of the rows that it selects.
- A window's other results are computed only for the groups that pass its `HAVING` clause.
- A key that an equality fixes is a constant: `WHERE venue = 'XNAS' GROUP BY sector, venue` groups by sector.
- An equality of `WHERE` between the sides of an inner join becomes a key of its state. If the join has keys and keeps rows for at most 2 s, it is tested within those keys instead.
- A [search of a reference table](../docs/sql.md#reference-tables) is planned like a union with one input: it moves no row, each operator around it is placed by its own keys, and equal searches are shared.

For the 300 queries of `workloads/standard.sql`, the operators that see source rows are 1 exchange, 25 filters, 7 joins,
23 `Over` operators and 23 panes.

### Row order for windows

A pane is several times as fast on runs of equal keys as on single rows. The planner counts the panes that have one input and the same key
columns, and applies the first rule that fits. None adds a stage or moves state.

| panes | their keys | plan |
| --- | --- | --- |
| any number | are those by which an exchange with their routing merges | They follow that exchange. |
| 6 or more | are those by which their exchange routes | The exchange merges by them. |
| 4 or more | are determined by the keys of their exchange, as a sector is by a symbol | The exchange orders its keys by them, shown as `cluster`. The most used come first. |
| 10 or more | any others | They follow a `TileSort`, with copies of their filters and joins. |

Panes that feed a join of streams or a union keep their input, as do those with a watchlist of the exchange's keys.
