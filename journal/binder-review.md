# Checking the binder against DuckDB

## Problem

The engine and the reference share the parser, the binder and the logical plan, so they agree on any mistake there. The random comparison with DuckDB
covers only the spellings that its grammar generates.

## Method

A model that wrote none of the operators wrote about 260 queries as users of Flink SQL and DuckDB would, each with its DuckDB 1.5.6 equivalent. They ran through
`bullpen test` on 200 trades and 200 quotes, with equal times, NULL keys, and different types and precisions on the two sides. An `ASOF` join was compared with a
lateral subquery, because DuckDB's own leaves ties open.

## Findings

| case | before | decision |
| --- | --- | --- |
| `ASOF JOIN ... USING (symbol, ts)` | Equated the times: 16 rows instead of 106. | The time is a bound, as in DuckDB. |
| `ROW_NUMBER() ... ORDER BY ts DESC` in a window | Ranked the first of equal times first, so 3 of 53 "last trades" differed from `LAST_VALUE`. | Such ties are reversed. |
| `PARTITION BY FLOOR(ts TO DAY)` after a union or a join, and `CAST(ts AS DATE)` | Its keys never expired. Reading the code showed this. | The analysis bounds a row's time minus the key from both sides. A span alone is unsound, because branches can shift the time differently. |
| a term on the left input in `ASOF LEFT JOIN` | Refused, with advice (`WHERE`) that removes rows. | It makes the right columns NULL, as for a reference table. |
| a running total that resets in New York time | Not expressible. | `FROM_UTC_TIMESTAMP`. In PostgreSQL, `AT TIME ZONE` converts a plain `TIMESTAMP` in the opposite direction. |

The first rule for ties also applied to `RANK` and `DENSE_RANK`. That changed no rank, but reordered equal ones for later operators, which the random comparison reported.

## Copies of sliced keys

The tails and the combiner of a sliced `OVER` kept every key until the next plan change.

| option | outcome |
| --- | --- |
| The owner sends its state again after it has evicted keys. | Wrong: the first stage can be steps ahead of the owner's. It was written and discarded unrun. |
| The combiner evicts keys by itself. | Wrong for a `RANGE` key that returns: its row count falls, and the owner's delta checkpoint is computed from that count. |
| It also sends an empty final state, and the owner's next checkpoint is complete. | Chosen. 120 seeds equalled the reference with the eviction threshold lowered to 24 keys. |
