# Totals, subtotals and approximations without new operators

## Problem

Analysts wrote a venue's share, `NTILE`, `ROLLUP`, a `FULL JOIN` of windows and approximate aggregates, and all were refused. Every earlier operator had produced bugs where it met
replacement, suspension and merging, so each construct became a rewrite to existing nodes.

| Construct | Rewrite | Alternative, and why it lost |
| --- | --- | --- |
| An aggregate over a window's results | `RANGE 0 PRECEDING`, because they have one event time | A join with a second aggregation drops NULL keys, and changes the result key. |
| `NTILE`, `PERCENT_RANK`, `CUME_DIST` | arithmetic on a ranking and that count | |
| `ROLLUP`, `CUBE` | a union of the groupings | Regrouping the detailed result is cheaper, but wrong for distinct counts and percentiles. |
| `FULL JOIN` | a left join, united with the unmatched rows of the opposite one | A flag of the join would keep the result key and halve the work. It needs a new order of results in the engine and the reference. |
| `APPROX_PERCENTILE` | the exact percentile of values that are rounded to 10 bits | t-digest and KLL depend on the order of merging. |
| `APPROX_COUNT_DISTINCT` | HyperLogLog over a scalar of register and rank | DataSketches estimates from the order of updates unless sketches are merged, and cannot remove a row of a frame. |

The price of a union is that its results have no key, so they go to one partition.

Subquery columns are inlined, so `a + 1` would have matched the omitted key of a column with that definition. `ROLLUP` therefore projects its input first.

## Tests

All are in the random queries, and all but the approximations are compared with DuckDB. I first asserted 5% for every distinct count; 16 values had one collision, which is 6%.
The changed queries found [N235](bugs/N235-carried-error-not-filtered.md).
