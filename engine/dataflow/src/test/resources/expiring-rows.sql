-- These store enough rows and strings to be compacted several times.
CREATE QUERY top_of_all AS SELECT * FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '2' SECOND)
  QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY quantity DESC) <= 5;
CREATE QUERY latest AS SELECT trade_id, window_end FROM HOP(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '4' SECOND)
  QUALIFY RANK() OVER (PARTITION BY window_end, side ORDER BY trade_time DESC) <= 7;
CREATE QUERY top_so_far AS SELECT symbol, window_end FROM CUMULATE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '5' SECOND)
  QUALIFY DENSE_RANK() OVER (PARTITION BY window_end, venue ORDER BY side NULLS LAST, price) <= 3;
CREATE QUERY sessions AS SELECT k, window_start, window_end, MAX(venue) AS a, FIRST_VALUE(side) AS b, MEDIAN(price) AS c
  FROM SESSION((SELECT *, CAST(trade_id / 2 AS VARCHAR) AS k FROM trades) PARTITION BY k, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)
  GROUP BY k, window_start, window_end;
CREATE QUERY session_frames AS SELECT trade_id, SUM(price) OVER w AS a FROM trades
  WINDOW w AS (PARTITION BY trade_id / 2, SESSION(trade_time, INTERVAL '1' SECOND) ORDER BY trade_time ROWS UNBOUNDED PRECEDING);
CREATE QUERY filled AS SELECT trade_id / 2, window_end, COUNT(*) AS a, LOCF(MAX(venue || trade_id)) AS b, LOCF(1 / MIN(quantity)) AS c
  FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND, GAP_FILL => INTERVAL '2' SECOND) GROUP BY 1, 2;
