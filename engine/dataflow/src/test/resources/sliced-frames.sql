-- Frames that span many slices, most of them empty, and every kind of state that crosses a slice boundary.
CREATE QUERY long_rows AS SELECT trade_id, AVG(price) OVER w AS a, MIN(venue) OVER w AS b, COUNT(DISTINCT side) OVER w AS c,
  LAG(side, 150) OVER (PARTITION BY symbol ORDER BY trade_time) AS d
  FROM trades WINDOW w AS (PARTITION BY symbol ORDER BY trade_time ROWS 300 PRECEDING);
CREATE QUERY sparse_rows AS SELECT trade_id, SUM(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS 9 PRECEDING) AS a
  FROM trades WHERE venue = 'IEXG' AND side = 'B';
CREATE QUERY prefix_aggregates AS SELECT trade_id, SUM(quantity - 50000) OVER w AS a, AVG(CAST(price AS DOUBLE)) OVER w AS b,
  VAR_SAMP(price) OVER w AS c, MAX(venue) OVER w AS d, MIN(price) OVER w AS e, FIRST_VALUE(side) OVER w AS f, COUNT(*) OVER w AS g
  FROM trades WHERE quantity > 0 WINDOW w AS (PARTITION BY symbol ORDER BY trade_time);
CREATE QUERY compound_key AS SELECT trade_id, SUM(1000 / quantity) OVER (PARTITION BY symbol, side ORDER BY trade_time ROWS 2 PRECEDING) AS a
  FROM trades WHERE 100 / (quantity - 7) <> 5;
CREATE QUERY keyless_ranges AS SELECT trade_id,
  SUM(price) OVER (ORDER BY trade_time RANGE INTERVAL '2' SECOND PRECEDING) AS a,
  MAX(quantity) OVER (ORDER BY trade_time RANGE INTERVAL '0.02' SECOND PRECEDING) AS b,
  MIN(quantity) OVER (ORDER BY trade_time ROWS 5 PRECEDING) AS c FROM trades;
CREATE QUERY joined_key AS SELECT trade_id, AVG(price) OVER (PARTITION BY sector ORDER BY trade_time ROWS 20 PRECEDING) AS a
  FROM trades t JOIN symbols s ON t.symbol = s.symbol;
CREATE QUERY stacked_frames AS SELECT trade_id, MAX(a) OVER (PARTITION BY symbol, venue ORDER BY trade_time ROWS 4 PRECEDING) AS b
  FROM (SELECT *, AVG(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS 3 PRECEDING) AS a FROM trades);
CREATE QUERY stateless AS SELECT trade_id, price / quantity AS a FROM trades;
