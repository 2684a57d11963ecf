-- Large states, several calls that share one, and enough distinct strings to compact their dictionaries.
CREATE QUERY sliding_windows AS SELECT side, window_end, MEDIAN(price) AS a, PERCENTILE(price, 0.99) AS b,
  PERCENTILE_DISC(0.1) WITHIN GROUP (ORDER BY price DESC) AS c, PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY label) AS d,
  ARG_MAX(label, price) AS e, ARG_MIN(venue, label) AS f, CORR(price, quantity) AS g, REGR_SLOPE(price, quantity) AS h
  FROM HOP((SELECT *, LPAD(CAST(trade_id AS VARCHAR), 1000, 'x') AS label FROM trades), DESCRIPTOR(trade_time),
    INTERVAL '0.25' SECOND, INTERVAL '1' SECOND * (1 + 1) + INTERVAL '0.5' SECOND)
  GROUP BY side, window_start, window_end;
CREATE QUERY frames AS SELECT trade_id, MEDIAN(price) OVER w AS a, PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY price) OVER w AS b,
  ARG_MIN(venue, LPAD(CAST(trade_id AS VARCHAR), 1000, 'x')) OVER w AS c, COVAR_SAMP(price, quantity / 7e0) OVER w AS d,
  FIRST_VALUE(side) IGNORE NULLS OVER w AS e, LAG(side, 40) IGNORE NULLS OVER w AS f, DENSE_RANK() OVER w AS g, RANK() OVER w AS h
  FROM trades WINDOW w AS (PARTITION BY symbol ORDER BY trade_time ROWS 300 PRECEDING);
CREATE QUERY rarely_read AS SELECT trade_id, CORR(price, trade_id) OVER w AS a, ARG_MAX(side, price) OVER w AS b, MAX(price) OVER w AS high
  FROM trades WINDOW w AS (PARTITION BY symbol ORDER BY trade_time RANGE INTERVAL '2' SECOND PRECEDING)
  QUALIFY high = price AND trade_id % 5 = 0;
