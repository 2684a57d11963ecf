CREATE QUERY frame AS
  SELECT AVG(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS 9 PRECEDING) FROM trades
  WHERE symbol IN ('A', 'B');

CREATE QUERY other_frame AS
  SELECT AVG(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS 9 PRECEDING) FROM trades
  WHERE symbol IN ('B', 'C');

CREATE QUERY bars AS
  SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
  WHERE symbol = 'D' GROUP BY symbol, window_start, window_end;
