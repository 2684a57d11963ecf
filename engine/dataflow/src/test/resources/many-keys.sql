-- Most keys have one or two rows, so key tables and string dictionaries grow and are compacted.
CREATE QUERY hop AS SELECT trade_id / 2 AS k, window_end, SUM(price) AS a, MIN(venue) AS b, LAST_VALUE(side) AS c
  FROM HOP(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '0.25' SECOND, INTERVAL '0.5' SECOND) GROUP BY 1, 2;
CREATE QUERY tumble AS SELECT trade_id / 2 AS k, window_end, COUNT(*) AS a
  FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) WHERE side = 'B' GROUP BY 1, 2;
CREATE QUERY distinct_texts AS SELECT side, window_end, COUNT(DISTINCT symbol || (trade_id / 2)) AS a, MAX(venue || trade_id) AS b
  FROM HOP(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '0.25' SECOND, INTERVAL '1' SECOND) GROUP BY 1, 2;
CREATE QUERY text_keys AS SELECT trade_id, AVG(price) OVER w AS a, MAX(venue) OVER w AS b FROM trades
  WINDOW w AS (PARTITION BY CAST(trade_id / 2 AS VARCHAR) ORDER BY trade_time ROWS 3 PRECEDING) QUALIFY trade_id % 9 = 0;
CREATE QUERY expiring_keys AS SELECT trade_id, SUM(price) OVER w AS a FROM trades
  WINDOW w AS (PARTITION BY trade_id / 2 ORDER BY trade_time RANGE INTERVAL '0.5' SECOND PRECEDING) QUALIFY trade_id % 9 = 0;
CREATE QUERY text_values AS SELECT trade_id, MIN(venue || trade_id) OVER w AS a, COUNT(DISTINCT trade_id / 2) OVER w AS b FROM trades
  WINDOW w AS (PARTITION BY symbol ORDER BY trade_time ROWS 4 PRECEDING) QUALIFY trade_id % 9 = 0;
CREATE QUERY returning_keys AS SELECT trade_id, SUM(price) OVER w AS a FROM trades
  WINDOW w AS (PARTITION BY trade_id % 50000 ORDER BY trade_time RANGE INTERVAL '0.5' SECOND PRECEDING) QUALIFY trade_id % 9 = 0;
