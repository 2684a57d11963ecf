CREATE QUERY split_frame AS SELECT AVG(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS 19 PRECEDING) FROM trades;
CREATE QUERY split_window AS SELECT symbol, COUNT(*) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
  GROUP BY symbol, window_start, window_end;
CREATE QUERY unsplit_frame AS SELECT EMA(price, 0.5) OVER (PARTITION BY symbol ORDER BY trade_time ROWS UNBOUNDED PRECEDING)
  FROM trades WHERE quantity > 5;
CREATE QUERY sliced_frame WITH ('partitioning' = 'time') AS SELECT SUM(quantity) OVER (ORDER BY trade_time) FROM trades;
CREATE QUERY sliced_rows WITH ('partitioning' = 'time') AS SELECT price FROM trades WHERE quantity > 7;
CREATE QUERY regrouped_frame AS SELECT AVG(price) OVER (PARTITION BY symbol, venue ORDER BY trade_time ROWS 19 PRECEDING)
  FROM trades WHERE quantity <> 9;
