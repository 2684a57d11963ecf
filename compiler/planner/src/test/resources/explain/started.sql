CREATE QUERY window AS
  SELECT symbol, SUM(quantity) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
  WHERE symbol = 'A' GROUP BY symbol, window_start, window_end HAVING SUM(quantity) > 5;
