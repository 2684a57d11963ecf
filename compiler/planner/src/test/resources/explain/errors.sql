CREATE QUERY fallible_filter_stays_whole AS
  SELECT AVG(price) OVER (PARTITION BY t.symbol ORDER BY trade_time ROWS 9 PRECEDING) FROM trades t
  WHERE symbol = 'A' AND 100 / quantity > 1;

CREATE QUERY fallible_argument_follows_key_filter AS
  SELECT symbol, SUM(100 / quantity) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
  WHERE symbol = 'A' GROUP BY symbol, window_start, window_end;

CREATE QUERY fallible_key_is_checked_before_routing AS
  SELECT AVG(price) OVER (PARTITION BY 100 / quantity ORDER BY trade_time ROWS 9 PRECEDING) FROM trades t;
