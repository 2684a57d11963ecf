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
