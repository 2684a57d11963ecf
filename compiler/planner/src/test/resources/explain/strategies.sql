CREATE QUERY two_phase AS
  SELECT symbol, SUM(quantity) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
  GROUP BY symbol, window_start, window_end;

CREATE QUERY forced_key WITH ('partitioning' = 'key') AS
  SELECT venue, SUM(quantity) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
  WHERE quantity > 5 GROUP BY venue, window_start, window_end;

CREATE QUERY forced_single WITH ('partitioning' = 'single') AS
  SELECT AVG(price) OVER (PARTITION BY t.symbol ORDER BY trade_time ROWS 9 PRECEDING) FROM trades t WHERE symbol = 'A';

CREATE QUERY window_without_key AS
  SELECT SUM(quantity) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
  GROUP BY window_start, window_end;

CREATE QUERY projection AS
  SELECT price FROM trades WHERE quantity > 1000;
