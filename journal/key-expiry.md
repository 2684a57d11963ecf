# Deduplication and the expiry of keys

## Problem

Merging redundant feeds needs "keep a trade unless it occurred in the last second". Users wrote `ROW_NUMBER()` with a one-second
`RANGE`. The binder ignored the frame, as standard SQL does, so the operator kept every trade ID forever. Keys did expire already
if all frames of an operator were a bounded `RANGE`, but in no other case: not even the finished days of
`PARTITION BY symbol, FLOOR(trade_time TO DAY)`.

The options below were compared by reasoning. Only the chosen ones were built, and none was timed.

## Deduplication

| option | outcome |
| --- | --- |
| Tell users to write `COUNT(*) OVER (... RANGE ...) = 1` | Wrong: a `RANGE` frame includes later peers, and both copies of a trade usually have one time, so both are dropped. |
| A dedicated operator | A second key table and snapshot format, for what the frames already compute. |
| A `RANGE` frame that ends at the current row | Chosen. The runtime computes that first anyway, and then extends it to the last peer. The change omits that extension. |

The bound therefore counts from the previous row, not from the previous kept row. The latter would make a result depend on the
whole history of its key, and so on where a rebuild starts.

This changes the meaning of new queries that give `ROW_NUMBER` a bounded `RANGE`, for example through a named window. Stored plans are unchanged.

## Keys that contain a period

The planner already bounded the lifetime of such a key, to decide how far a rebuild reads. That bound is now also its timeout.

| way to find expired keys | outcome |
| --- | --- |
| Compare row counts once per timeout, and store nothing | A restart begins the period again. With a daily restart and a timeout of a day, nothing would ever be freed. |
| Compare the period in the key with the newest one | Needs no state, but needs a proof that the key never decreases, and does not serve sessions. |
| Store the end of the step of each key's last row | Chosen. It costs one store per run, only in operators with a timeout. A snapshot without the section starts the timeouts afresh. |

The search for expired keys started at 16,384 keys. One key per day with a large `COUNT(DISTINCT)` never reaches that, so
4 MiB of state now starts it too.

Reading that code showed a fault. Eviction renumbers the keys at the end of a step, and a task that computed time slices cleared its
borrowed keys afterwards, by their old numbers. They are now cleared first. No test reproduces that case.

One gap remains. The copies that combine the slices of a split key are freed only by the next plan change.

## Explicit expiry

| syntax | outcome |
| --- | --- |
| A query option like Flink's state TTL | It changes results, yet previews and views would lack it. Flink's also counts processing time. |
| `PARTITION BY key, SESSION(event_time, gap)` | Chosen. It is an ordinary partitioning, so DuckDB can check it. |

Resetting a key inside the frame operator would divide its runs in the middle of a block, and break deltas, which only append. Instead a small
operator appends the start of each row's session, and the frames use it as a further key with the gap as its timeout. That costs a second lookup
of the key, and leaves the loops of the frames unchanged.

The reference removes idle keys too, so that `verify` can follow a deduplication of any length.
