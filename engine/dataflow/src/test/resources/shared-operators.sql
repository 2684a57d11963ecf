-- Queries that overlap in their operators. A quantity of 0, or one near the BIGINT limit, causes evaluation errors.

CREATE QUERY projection AS
  SELECT trade_id, trade_time, LOWER(venue) || side AS label, price / quantity AS ratio FROM trades;

CREATE QUERY failing_filter AS
  SELECT symbol, price FROM trades WHERE 1000 / quantity > 3 AND venue <> 'ARCX';

CREATE QUERY outer_join AS
  SELECT t.symbol, s.sector FROM trades t LEFT JOIN symbols s ON t.symbol = s.symbol WHERE t.side IS NULL;

CREATE QUERY average AS
  SELECT symbol, AVG(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS BETWEEN 4 PRECEDING AND CURRENT ROW)
  AS a FROM trades;

CREATE QUERY average_of_some_keys AS
  SELECT venue, side, AVG(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS BETWEEN 4 PRECEDING AND CURRENT
  ROW) AS a FROM trades WHERE symbol LIKE '%S%';

CREATE QUERY longer_average AS
  SELECT trade_id, AVG(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS BETWEEN 30 PRECEDING AND CURRENT
  ROW) AS a FROM trades;

CREATE QUERY overflowing_frame AS
  SELECT symbol, SUM(quantity) OVER (PARTITION BY symbol ORDER BY trade_time ROWS BETWEEN 9 PRECEDING AND CURRENT
  ROW) AS a FROM trades;

CREATE QUERY failing_argument AS
  SELECT symbol, MAX(price / quantity) OVER (PARTITION BY symbol ORDER BY trade_time ROWS BETWEEN 3 PRECEDING AND
  CURRENT ROW) AS a FROM trades;

CREATE QUERY failing_key AS
  SELECT trade_id, COUNT(*) OVER (PARTITION BY 600 / quantity ORDER BY trade_time ROWS BETWEEN UNBOUNDED PRECEDING
  AND CURRENT ROW) AS a FROM trades WHERE symbol > 'F';

CREATE QUERY nullable_key AS
  SELECT side, MIN(symbol) OVER w AS a, VAR_POP(price) OVER w AS b, FIRST_VALUE(side) OVER w AS c FROM trades WINDOW
  w AS (PARTITION BY side, venue ORDER BY trade_time ROWS BETWEEN 5 PRECEDING AND CURRENT ROW);

CREATE QUERY no_key AS
  SELECT trade_id, LAG(side, 2) OVER (ORDER BY trade_time) AS a, SUM(CAST(price AS DOUBLE)) OVER (ORDER BY
  trade_time ROWS BETWEEN 7 PRECEDING AND CURRENT ROW) AS b FROM trades;

CREATE QUERY time_frame AS
  SELECT trade_id, COUNT(side) OVER (PARTITION BY symbol ORDER BY trade_time RANGE BETWEEN INTERVAL '1' SECOND
  PRECEDING AND CURRENT ROW) AS a FROM trades;

CREATE QUERY time_frame_with_columns AS
  SELECT venue, side, price, SUM(quantity) OVER (PARTITION BY symbol ORDER BY trade_time RANGE BETWEEN INTERVAL '1'
  SECOND PRECEDING AND CURRENT ROW) AS a FROM trades;

CREATE QUERY two_keys AS
  SELECT trade_id, AVG(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS BETWEEN 2 PRECEDING AND CURRENT
  ROW) AS a, MAX(price) OVER (PARTITION BY venue ORDER BY trade_time ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) AS b
  FROM trades;

CREATE QUERY two_time_frames AS
  SELECT trade_id, MIN(price) OVER (PARTITION BY symbol ORDER BY trade_time RANGE BETWEEN INTERVAL '1' SECOND
  PRECEDING AND CURRENT ROW) AS a, COUNT(*) OVER (PARTITION BY venue ORDER BY trade_time RANGE BETWEEN INTERVAL '1'
  SECOND PRECEDING AND CURRENT ROW) AS b FROM trades;

CREATE QUERY sector_frame AS
  SELECT t.symbol, AVG(t.price) OVER (PARTITION BY s.sector ORDER BY trade_time ROWS BETWEEN 4 PRECEDING AND CURRENT
  ROW) AS a FROM trades t LEFT JOIN symbols s ON t.symbol = s.symbol;

CREATE QUERY alert AS
  SELECT * FROM (SELECT symbol, quantity, SUM(quantity) OVER (PARTITION BY symbol ORDER BY trade_time ROWS BETWEEN 9
  PRECEDING AND CURRENT ROW) AS total FROM trades) WHERE quantity > total / 2;

CREATE QUERY volume AS
  SELECT symbol, window_end, SUM(quantity) AS a FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1'
  SECOND)) GROUP BY symbol, window_start, window_end;

CREATE QUERY busy_symbols AS
  SELECT symbol, window_end, COUNT(DISTINCT venue) AS a, FIRST_VALUE(side) AS b FROM TABLE(TUMBLE(TABLE trades,
  DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) GROUP BY symbol, window_start, window_end HAVING SUM(quantity) > 300;

CREATE QUERY sector_price AS
  SELECT s.sector, window_end, SUM(price * quantity) / SUM(quantity) AS a FROM TABLE(TUMBLE(TABLE trades,
  DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t JOIN symbols s ON t.symbol = s.symbol GROUP BY s.sector,
  window_start, window_end;

CREATE QUERY hopping_industry AS
  SELECT s.industry, window_end, MAX(price) AS a, STDDEV_SAMP(price) AS b FROM TABLE(HOP(TABLE trades,
  DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '4' SECOND)) t LEFT JOIN symbols s ON t.symbol = s.symbol
  GROUP BY s.industry, window_start, window_end;

CREATE QUERY symbols_of_sector AS
  SELECT t.symbol, window_end, LAST_VALUE(price) AS a FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time),
  INTERVAL '5' SECOND)) t JOIN symbols s ON t.symbol = s.symbol WHERE s.sector = 'Financials' GROUP BY t.symbol,
  window_start, window_end;

CREATE QUERY cumulative AS
  SELECT side, window_start, window_end, COUNT(*) FILTER (WHERE quantity > 100) AS a, MIN(venue) AS b FROM
  TABLE(CUMULATE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '6' SECOND)) GROUP BY side,
  window_start, window_end;

CREATE QUERY cumulative_average AS
  SELECT side, window_start, window_end, AVG(quantity) AS a FROM TABLE(CUMULATE(TABLE trades,
  DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '6' SECOND)) GROUP BY side, window_start, window_end;

CREATE QUERY whole_market AS
  SELECT window_start, SUM(100 / quantity) AS a, MAX(trade_time) AS b FROM TABLE(TUMBLE(TABLE trades,
  DESCRIPTOR(trade_time), INTERVAL '2' SECOND, INTERVAL '0.5' SECOND)) GROUP BY window_start, window_end;

CREATE QUERY one_venue AS
  SELECT symbol, venue, window_end, COUNT(*) AS a FROM TABLE(HOP(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '2'
  SECOND, INTERVAL '6' SECOND)) WHERE venue = 'XNAS' GROUP BY symbol, venue, window_start, window_end;

CREATE QUERY by_event_time AS
  SELECT trade_time, COUNT(*) AS a FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
  GROUP BY trade_time, window_start, window_end;

CREATE QUERY top_symbols AS
  SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY volume DESC) AS
  volume_rank FROM (SELECT symbol, window_start, window_end, SUM(quantity) AS volume FROM TABLE(TUMBLE(TABLE trades,
  DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) GROUP BY symbol, window_start, window_end)) WHERE volume_rank <= 3;

CREATE QUERY top_venues AS
  SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, symbol ORDER BY a) AS
  count_rank FROM (SELECT symbol, venue, window_start, window_end, COUNT(*) AS a FROM TABLE(HOP(TABLE trades,
  DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '2' SECOND)) GROUP BY symbol, venue, window_start,
  window_end)) WHERE count_rank <= 2;

CREATE QUERY frame_over_bars AS
  WITH bars AS (SELECT symbol, window_time AS bar_time, LAST_VALUE(price) AS close_price, SUM(quantity) AS volume
  FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) GROUP BY symbol, window_start,
  window_end, window_time) SELECT symbol, bar_time, AVG(volume) OVER (PARTITION BY symbol ORDER BY bar_time ROWS
  BETWEEN 2 PRECEDING AND CURRENT ROW) AS a FROM bars;

CREATE QUERY frame_over_all_bars AS
  WITH bars AS (SELECT symbol, window_time AS bar_time, LAST_VALUE(price) AS close_price, SUM(quantity) AS volume
  FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) GROUP BY symbol, window_start,
  window_end, window_time) SELECT symbol, volume, LAG(close_price) OVER (ORDER BY bar_time) AS a, COUNT(*) OVER
  (ORDER BY bar_time RANGE BETWEEN INTERVAL '1' SECOND PRECEDING AND CURRENT ROW) AS b FROM bars;

CREATE QUERY window_over_bars AS
  WITH bars AS (SELECT symbol, window_time AS bar_time, LAST_VALUE(price) AS close_price, SUM(quantity) AS volume
  FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) GROUP BY symbol, window_start,
  window_end, window_time) SELECT window_end, FIRST_VALUE(close_price) AS a, MAX(volume) AS b FROM
  TABLE(TUMBLE(TABLE bars, DESCRIPTOR(bar_time), INTERVAL '3' SECOND)) GROUP BY window_start, window_end;

CREATE QUERY sectors_over_bars AS
  WITH bars AS (SELECT symbol, window_time AS bar_time, LAST_VALUE(price) AS close_price, SUM(quantity) AS volume
  FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) GROUP BY symbol, window_start,
  window_end, window_time) SELECT s.sector, window_end, SUM(close_price) AS a FROM TABLE(TUMBLE(TABLE bars,
  DESCRIPTOR(bar_time), INTERVAL '3' SECOND)) t JOIN symbols s ON t.symbol = s.symbol GROUP BY s.sector,
  window_start, window_end;

CREATE QUERY window_over_frame AS
  WITH changes AS (SELECT venue, trade_time, price - LAG(price) OVER (PARTITION BY symbol ORDER BY trade_time) AS
  delta FROM trades) SELECT venue, window_end, SUM(delta) AS a, LAST_VALUE(delta) AS b FROM TABLE(TUMBLE(TABLE
  changes, DESCRIPTOR(trade_time), INTERVAL '2' SECOND)) GROUP BY venue, window_start, window_end;

CREATE QUERY window_over_time_frame AS
  WITH rates AS (SELECT venue, trade_time, COUNT(*) OVER (PARTITION BY symbol ORDER BY trade_time RANGE BETWEEN
  INTERVAL '1' SECOND PRECEDING AND CURRENT ROW) AS rate FROM trades) SELECT venue, window_end, SUM(rate) AS a,
  FIRST_VALUE(rate) AS b FROM TABLE(TUMBLE(TABLE rates, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) GROUP BY
  venue, window_start, window_end;

CREATE QUERY frame_with_ties_by_venue AS
  WITH totals AS (SELECT window_time AS total_time, COUNT(*) AS total
    FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
    GROUP BY venue, side, window_start, window_end, window_time)
  SELECT total, LAG(total) OVER (ORDER BY total_time) AS a FROM totals;

CREATE QUERY window_with_ties_by_venue AS
  WITH totals AS (SELECT window_time AS total_time, COUNT(*) AS total
    FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
    GROUP BY venue, side, window_start, window_end, window_time)
  SELECT FIRST_VALUE(total) AS a FROM TABLE(TUMBLE(TABLE totals, DESCRIPTOR(total_time), INTERVAL '2' SECOND))
  GROUP BY window_start, window_end;

CREATE QUERY frame_with_ties_by_side AS
  WITH totals AS (SELECT window_time AS total_time, COUNT(*) AS total
    FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
    GROUP BY side, venue, window_start, window_end, window_time)
  SELECT total, LAG(total) OVER (ORDER BY total_time) AS a FROM totals;

CREATE QUERY window_with_ties_by_side AS
  WITH totals AS (SELECT window_time AS total_time, COUNT(*) AS total
    FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
    GROUP BY side, venue, window_start, window_end, window_time)
  SELECT FIRST_VALUE(total) AS a FROM TABLE(TUMBLE(TABLE totals, DESCRIPTOR(total_time), INTERVAL '2' SECOND))
  GROUP BY window_start, window_end;
