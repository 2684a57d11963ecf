CREATE QUERY top_n AS
  SELECT symbol, n FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY volume DESC) AS n FROM (
  SELECT symbol, window_start, window_end, SUM(quantity) AS volume FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
  GROUP BY symbol, window_start, window_end)) WHERE n <= 3;

CREATE QUERY frame_by_same_key AS
  WITH bars AS (SELECT symbol, window_time AS bar_time, SUM(quantity) AS volume FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
  GROUP BY symbol, window_start, window_end, window_time)
  SELECT MAX(volume) OVER (PARTITION BY t.symbol ORDER BY bar_time ROWS 9 PRECEDING) FROM bars t;

CREATE QUERY frame_across_keys AS
  WITH bars AS (SELECT symbol, window_time AS bar_time, SUM(quantity) AS volume FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
  GROUP BY symbol, window_start, window_end, window_time)
  SELECT MAX(volume) OVER (ORDER BY bar_time ROWS 9 PRECEDING) FROM bars t;

CREATE QUERY first_value_across_keys AS
  WITH bars AS (SELECT symbol, window_time AS bar_time, SUM(quantity) AS volume FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
  GROUP BY symbol, window_start, window_end, window_time)
  SELECT FIRST_VALUE(symbol) FROM TABLE(TUMBLE(TABLE bars, DESCRIPTOR(bar_time), INTERVAL '5' SECOND)) t
  GROUP BY window_start, window_end;

CREATE QUERY frames_by_two_keys AS
  SELECT AVG(price) OVER (PARTITION BY t.symbol ORDER BY trade_time ROWS 9 PRECEDING),
  AVG(price) OVER (PARTITION BY venue ORDER BY trade_time ROWS 9 PRECEDING) FROM trades t;
