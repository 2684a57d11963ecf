# Top rows, sessions and gap filling

## Problem

Each of the three needs state per key that is accounted, paged, checkpointed and rescaled. None fits the panes: the first stores
rows, and the others have an end time per key. Three sets of snapshot code, and three cases in every planner pass, would have been
most of the work.

The options below were compared by reasoning. Only the chosen ones were built, and none was timed.

## One table of expiring rows

All three keep rows with an expiry time in one kind of table, and are one case to the planner.

- A row is obsolete exactly if it expired before the current step. So a delta has no removals, and no operator stores what it has emitted.
- A compaction copies the live rows once the table has doubled. That also frees keys and strings, so there are no free lists.
- Ended sessions are found by a scan of one array per step. A timer queue would cost an update per row instead.

| operator, with 100,000 distinct keys and strings in steps of 200 | peak state |
| --- | --- |
| top 5 per key and step | 46 kB |
| top 5 of all rows, where each row is a new best | 68 kB |
| session starts, gap of 3 steps | 194 kB |
| session aggregates, gap of 3 steps | 269 kB |
| gap filling for 3 steps | 344 kB |

`ExpiringStateTest` has these runs.

## Top rows

A heap per key and pane needs a free list for rows, a separate compaction of strings, and special cases for the ties of `RANK`.
Instead candidates are appended, and the compaction sorts and truncates them. The last row of a full set then rejects most later rows with
one comparison. The worst case is input in which every row is a new best, which is copied and sorted in full.

Sorting all panes of each window again would be quadratic when one step spans thousands of `CUMULATE` steps. So a window starts from the result
of the previous one, unless one of those rows has left.

The first design had two logical nodes: one that repeats a row in each of its windows, below the existing ranking. It would have reported
an error in a sort key once per window, where the semantics promise once per row.

Without a key all rows would go to one task, so the rank filter, now by pane, runs before the exchange. With a key it does not, because the
exchange is usually shared with other queries.

## Sessions

Flink merges sessions because rows arrive in any order. Here a key's rows arrive in event order, so it has one open session.

A window is final when the watermark reaches its end, and a row with exactly that time may still follow. Such a row must therefore start
the next session.

| a session that may have begun before the query's start T | outcome |
| --- | --- |
| Omit sessions that start before T + gap | Queries with different starts could share the operator, but a busy key would have no result for its first session, however long. |
| Begin it at the first row from T | Chosen. Every row from T is in a result. The start time is part of the operator's ID. |

## Gap filling

An index that averages the closes of its members is wrong in each minute in which one of them does not trade.

| option | outcome |
| --- | --- |
| Emit empty groups from the window merge | Queries with and without filling, or with different starts, could not share the merge. |
| NULLs, and a frame with `IGNORE NULLS` for the previous close | Needs a further sort, and a frame that never frees its key. |
| An operator after the merge that also stores the carried values | Chosen. Its input passes through without a copy. |

The limit is mandatory, so a delisted symbol stops, and its state is freed. A jump of the watermark yields at most that many windows per key,
and the sequencer divides it into steps as it does for overlapping windows.
