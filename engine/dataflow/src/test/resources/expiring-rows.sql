-- These store enough rows and strings to be compacted several times.
CREATE QUERY top_of_all AS SELECT * FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '2' SECOND)
  QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY quantity DESC) <= 5;
CREATE QUERY latest AS SELECT trade_id, window_end FROM HOP(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '4' SECOND)
  QUALIFY RANK() OVER (PARTITION BY window_end, side ORDER BY trade_time DESC) <= 7;
CREATE QUERY top_so_far AS SELECT symbol, window_end FROM CUMULATE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '5' SECOND)
  QUALIFY DENSE_RANK() OVER (PARTITION BY window_end, venue ORDER BY side NULLS LAST, price) <= 3;
