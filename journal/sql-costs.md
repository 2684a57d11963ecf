# The cost of each SQL construct, against release 0.3.0

The aim was that no construct becomes slower. **That is missed for a query that runs alone.** Of the 122 figures below, 69 are more than 1.2 times those of 2c594c4d, and 7 are that much lower.
The geometric mean is 1.15, and the worst is 1.7. Most of the losses are 10 to 35 ns per row.

## Method

`scripts/sql-costs` runs one query over 100 equally frequent symbols, and prints the thread's CPU time per row. Both versions ran at the same time on neighboring cores of a loaded AMD EPYC VM, in up to five rounds, with the cores exchanged.
The first two rounds used d9fee33b and the others 79a8f208. Only the first two had `MEDIAN`, `COUNT(DISTINCT)`, `CORR` and the costly functions. A figure is the lowest of all rounds, because a core's speed varied by a factor of 1.6.
`MEDIAN` and `COUNT(DISTINCT)` in `HOP` and `CUMULATE` were not compared.

The script had two faults, which are corrected. Its steps had grown with the batch capacity from 4,096 to 16,384 rows. It also timed vector loops before they were compiled, so it now runs with `-Xbatch` and the worker's
options, as did the old version here. Without that, `EMA` took 179 ns and `LAG` 156 to 186 on one core. A worker has that cost for its first seconds.

## Cause

No method stands out in profiles of `EMA`, `LAG`, `FIRST_VALUE` and `MIN`: the `OVER` function has 15% to 40%, and the rest is the exchange and the results. I infer that a lone query pays for what 300 share,
which is the packing and unpacking of the exchange, the masks and runs of a tile, and pages that a checkpoint can freeze. The windows were not profiled.

One cause was found and removed in ece2aeee. A `MIN` of ascending values pushed every row of a run separately, also those that had already left the frame. With a long frame it took 171 ns.

## Nanoseconds per row, 0.3.0 → now

Short and long are 10 and 10,000 rows for `ROWS` and `LAG`, 0.1 and 100 s for `RANGE`, 2 and 100 s for windows, and 10 and 5,000 values for `IN`. The input has 2,048,000 rows.

| construct | short | long |
| --- | ---: | ---: |
| `price` | 58 → 62 |  |
| `price * quantity / 3` | 88 → 61 |  |
| `CASE WHEN quantity BETWEEN 5 AND 500 THEN price END` | 66 → 65 |  |
| `COALESCE(NULLIF(quantity, 7), 0)` | 66 → 55 |  |
| `CAST(price AS VARCHAR)` | 305 → 258 |  |
| `symbol LIKE '%1_'` | 42 → **52** |  |
| `LOWER(CONCAT(symbol, venue))` | 383 → 346 |  |
| `ROUND(LN(price), 2)` | 481 → 83 |  |
| `EXTRACT(MONTH FROM trade_time)` | 56 → **73** |  |
| `LEFT JOIN` | 46 → **60** |  |
| `IN` | 41 → **52** | 57 → 66 |
| `EMA` | 52 → **80** |  |
| `UNBOUNDED: AVG(price)` | 71 → **104** |  |
| `LAG` | 53 → **69** | 53 → **82** |
| `ROWS: AVG(price)` | 53 → **66** | 59 → **76** |
| `ROWS: SUM(CAST(price AS DOUBLE))` | 58 → **75** | 61 → **89** |
| `ROWS: MAX(price)` | 62 → **83** | 60 → 72 |
| `ROWS: MIN(trade_id)` | 86 → 96 | 78 → **112** |
| `ROWS: FIRST_VALUE(price)` | 56 → **70** | 58 → **79** |
| `ROWS: STDDEV(price)` | 230 → **313** | 297 → 294 |
| `ROWS: CORR(price, quantity)` | 634 → 619 | 563 → 470 |
| `ROWS: ARG_MAX(trade_id, price)` | 105 → **131** | 107 → **129** |
| `ROWS: MEDIAN(price)` | 241 → **299** | 1941 → **2495** |
| `ROWS: COUNT(DISTINCT price)` | 180 → 164 | 367 → 340 |
| `ROWS: SUM(quantity) FILTER (WHERE side = 'S0')` | 69 → 62 | 71 → 81 |
| `RANGE: AVG(price)` | 67 → **102** | 71 → **90** |
| `RANGE: SUM(CAST(price AS DOUBLE))` | 75 → 86 | 82 → **110** |
| `RANGE: MAX(price)` | 74 → **89** | 74 → 74 |
| `RANGE: MIN(trade_id)` | 112 → 122 | 96 → **119** |
| `RANGE: FIRST_VALUE(price)` | 66 → **81** | 69 → 72 |
| `RANGE: STDDEV(price)` | 261 → 284 | 325 → 235 |
| `RANGE: CORR(price, quantity)` | 554 → 573 | 491 → 457 |
| `RANGE: ARG_MAX(trade_id, price)` | 117 → **143** | 126 → 133 |
| `RANGE: MEDIAN(price)` | 295 → 297 | 2184 → 2419 |
| `RANGE: COUNT(DISTINCT price)` | 201 → 208 | 422 → 382 |
| `RANGE: SUM(quantity) FILTER (WHERE side = 'S0')` | 93 → **136** | 109 → 116 |
| `TUMBLE: AVG(price)` | 32 → **40** | 23 → **32** |
| `TUMBLE: SUM(CAST(price AS DOUBLE))` | 30 → **40** | 22 → **29** |
| `TUMBLE: MAX(price)` | 22 → **32** | 22 → **28** |
| `TUMBLE: MIN(trade_id)` | 25 → 29 | 16 → **22** |
| `TUMBLE: FIRST_VALUE(price)` | 22 → **35** | 18 → **31** |
| `TUMBLE: STDDEV(price)` | 47 → **70** | 50 → 60 |
| `TUMBLE: CORR(price, quantity)` | 73 → **111** | 77 → **96** |
| `TUMBLE: ARG_MAX(trade_id, price)` | 44 → **57** | 43 → 49 |
| `TUMBLE: MEDIAN(price)` | 409 → 110 | 1598 → 140 |
| `TUMBLE: COUNT(DISTINCT price)` | 259 → 193 | 134 → 99 |
| `TUMBLE: SUM(quantity) FILTER (WHERE side = 'S0')` | 35 → **48** | 32 → **43** |
| `HOP: AVG(price)` | 26 → **42** | 27 → **37** |
| `HOP: SUM(CAST(price AS DOUBLE))` | 31 → **45** | 37 → **47** |
| `HOP: MAX(price)` | 30 → **37** | 34 → 38 |
| `HOP: MIN(trade_id)` | 30 → **37** | 31 → 36 |
| `HOP: FIRST_VALUE(price)` | 33 → 38 | 34 → **41** |
| `HOP: STDDEV(price)` | 61 → **85** | 73 → **102** |
| `HOP: CORR(price, quantity)` | 119 → 138 | 137 → **167** |
| `HOP: ARG_MAX(trade_id, price)` | 55 → **69** | 45 → **59** |
| `HOP: SUM(quantity) FILTER (WHERE side = 'S0')` | 42 → 49 | 37 → **50** |
| `CUMULATE: AVG(price)` | 24 → **38** | 24 → **38** |
| `CUMULATE: SUM(CAST(price AS DOUBLE))` | 24 → **40** | 25 → **40** |
| `CUMULATE: MAX(price)` | 23 → **34** | 23 → **34** |
| `CUMULATE: MIN(trade_id)` | 22 → **34** | 21 → **34** |
| `CUMULATE: FIRST_VALUE(price)` | 23 → **36** | 23 → **37** |
| `CUMULATE: STDDEV(price)` | 47 → 52 | 48 → 53 |
| `CUMULATE: CORR(price, quantity)` | 76 → 87 | 80 → 90 |
| `CUMULATE: ARG_MAX(trade_id, price)` | 41 → **58** | 42 → **61** |
| `CUMULATE: SUM(quantity) FILTER (WHERE side = 'S0')` | 48 → 47 | 48 → 46 |
| `top-N of HOP` | 35 → 37 | 35 → 37 |
| `OVER on TUMBLE` | 55 → 64 | 49 → 51 |
