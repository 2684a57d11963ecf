CREATE QUERY moving_average AS
  SELECT AVG(price) OVER (PARTITION BY t.symbol ORDER BY trade_time ROWS 9 PRECEDING) FROM trades t;

CREATE QUERY watchlist AS
  SELECT AVG(price) OVER (PARTITION BY t.symbol ORDER BY trade_time ROWS 19 PRECEDING) FROM trades t
  WHERE symbol IN ('A', 'B');

CREATE QUERY sector_filter_stays_before_frame AS
  SELECT AVG(price) OVER (PARTITION BY t.symbol ORDER BY trade_time ROWS 9 PRECEDING) FROM trades t
  JOIN symbols s ON t.symbol = s.symbol WHERE sector = 'Energy' AND quantity > 5;

CREATE QUERY sector_filter_follows_pane AS
  SELECT t.symbol, MAX(price) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '4' SECOND)) t
  JOIN symbols s ON t.symbol = s.symbol WHERE sector = 'Energy' AND t.symbol <> 'A' GROUP BY t.symbol, window_start, window_end;

CREATE QUERY rollup AS
  SELECT sector, SUM(quantity) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '6' SECOND)) t
  JOIN symbols s ON t.symbol = s.symbol GROUP BY sector, window_start, window_end;

CREATE QUERY constant_key AS
  SELECT symbol, venue, SUM(quantity) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
  WHERE venue = 'XNAS' GROUP BY symbol, venue, window_start, window_end;
