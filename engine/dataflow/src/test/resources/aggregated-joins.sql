-- Windows over the pairs of interval joins. All but the last three are computed from ranges, without pairs.

CREATE QUERY markouts AS WITH pairs AS (
  SELECT t.symbol, t.trade_time, (q.price + q.price) / 2 - t.price AS markout FROM trades t LEFT JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time AND t.trade_time + INTERVAL '1' SECOND WHERE t.quantity >= 100)
  SELECT symbol, window_start, AVG(markout) AS mean, COUNT(markout) AS pair_count, COUNT(*) AS row_count, MIN(markout) AS least_markout
  FROM TUMBLE(TABLE pairs, DESCRIPTOR(trade_time), INTERVAL '2' SECOND) GROUP BY symbol, window_start, window_end;

CREATE QUERY unmatched_values AS WITH pairs AS (
  SELECT t.venue, t.trade_time, t.quantity, COALESCE(q.quantity, 7) AS size, q.side, q.symbol AS matched FROM trades t LEFT JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time AND t.trade_time + INTERVAL '1' SECOND)
  SELECT venue, window_start, SUM(size) AS sizes, SUM(quantity) AS volume, COUNT(side) AS sides, COUNT(matched) AS matches, MAX(size) AS largest
  FROM HOP(TABLE pairs, DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND) WHERE side IS NULL OR side = 'B'
  GROUP BY venue, window_start, window_end;

CREATE QUERY trailing_outer AS WITH pairs AS (
  SELECT t.symbol, t.trade_time, t.price, q.price AS other_price FROM trades t LEFT JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '2' SECOND AND t.trade_time - INTERVAL '0.5' SECOND)
  SELECT window_start, MAX(price - other_price) AS gain, AVG(other_price) AS mean, AVG(price) AS weighted, MAX(CAST(other_price AS DOUBLE)) AS high
  FROM TUMBLE(TABLE pairs, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) GROUP BY window_start, window_end;

CREATE QUERY trailing_inner AS WITH pairs AS (
  SELECT s.sector, t.trade_time, NULLIF(t.price, 100) AS price, NULLIF(q.price, 101) AS other_price, NULLIF(q.quantity, 100) AS size
  FROM trades t JOIN others q ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time
  JOIN symbols s ON s.symbol = t.symbol WHERE q.venue <> 'XNAS' AND t.side = 'B')
  SELECT sector, window_start, SUM(2 * other_price - (price - size)) AS mixed, COUNT(other_price + price) AS both_prices,
    AVG(size) AS mean_size, MIN(-other_price + 1) AS negated, COUNT(DISTINCT price) AS prices, AVG(0.5 * (other_price - price)) AS half
  FROM TUMBLE(TABLE pairs, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) GROUP BY sector, window_start, window_end;

CREATE QUERY left_values_only AS WITH pairs AS (
  SELECT t.symbol, t.trade_time, t.venue FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time)
  SELECT symbol, window_start, MAX(venue) AS last_venue
  FROM TUMBLE(TABLE pairs, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) GROUP BY symbol, window_start, window_end;

CREATE QUERY right_groups AS WITH pairs AS (
  SELECT q.venue, t.trade_time, q.price FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time)
  SELECT venue, window_start, AVG(price) AS mean
  FROM TUMBLE(TABLE pairs, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) GROUP BY venue, window_start, window_end;

CREATE QUERY rounded_pairs AS WITH pairs AS (
  SELECT t.symbol, t.trade_time, (q.price - t.price) / 3 AS third FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time)
  SELECT symbol, window_start, SUM(third) AS total
  FROM TUMBLE(TABLE pairs, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) GROUP BY symbol, window_start, window_end;

CREATE QUERY failing_pairs AS WITH pairs AS (
  SELECT t.symbol, t.trade_time, 1000 / (q.quantity - 100) AS ratio FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time)
  SELECT symbol, window_start, SUM(ratio) AS total
  FROM TUMBLE(TABLE pairs, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) GROUP BY symbol, window_start, window_end;
