CREATE QUERY frame_needs_only_order AS
  SELECT AVG(price) OVER (PARTITION BY t.symbol ORDER BY trade_time ROWS 9 PRECEDING) FROM trades t;

CREATE QUERY finer_key_needs_no_routing AS
  SELECT symbol, venue, SUM(quantity) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
  GROUP BY symbol, venue, window_start, window_end;

CREATE QUERY other_key AS
  SELECT side, SUM(quantity) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
  GROUP BY side, window_start, window_end;
