-- Joins and unions of the streams trades and others. A quantity of 0, or one near the BIGINT limit, causes evaluation errors.

CREATE QUERY prevailing AS
  SELECT t.trade_id, t.price - q.price AS change FROM trades t ASOF JOIN others q
  ON t.symbol = q.symbol AND t.trade_time >= q.trade_time;

CREATE QUERY prevailing_or_null AS
  SELECT * FROM trades t ASOF LEFT JOIN others q ON q.trade_time <= t.trade_time AND q.symbol = t.symbol;

CREATE QUERY recent AS
  SELECT t.trade_id, t.sector, q.label, q.one, q.ratio
  FROM (SELECT * FROM trades JOIN symbols USING (symbol) WHERE quantity > 1 AND sector <> 'Energy') t
  ASOF LEFT JOIN (SELECT *, COALESCE(side, venue) AS label, 1 AS one, 100 / quantity AS ratio FROM others) q
  ON t.symbol = q.symbol AND t.trade_time >= q.trade_time TOLERANCE INTERVAL '0.5' SECOND;

CREATE QUERY watchlist AS
  SELECT t.trade_id, q.trade_id FROM trades t ASOF JOIN others q
  ON t.venue = q.venue AND t.side = q.side AND t.trade_time > q.trade_time TOLERANCE INTERVAL '2' SECOND
  WHERE t.venue IN ('XNAS', 'BATS');

CREATE QUERY previous_trade AS
  SELECT t.trade_id, SUM(p.quantity) OVER (PARTITION BY t.symbol ORDER BY t.trade_time ROWS 2 PRECEDING) AS total
  FROM trades t ASOF JOIN trades p ON t.symbol = p.symbol AND t.trade_time > p.trade_time;

CREATE QUERY failing_keys AS
  SELECT t.trade_id, q.trade_id FROM trades t ASOF LEFT JOIN others q
  ON 300 / t.quantity = 300 / q.quantity AND t.trade_time - INTERVAL '1' SECOND >= q.trade_time AND q.side = 'B';

CREATE QUERY markout AS
  WITH marked AS (
    SELECT t.symbol, t.trade_time + INTERVAL '1' SECOND AS mark_time, later.price - q.price AS change FROM trades t
    ASOF JOIN others q ON t.symbol = q.symbol AND t.trade_time >= q.trade_time
    ASOF JOIN others later ON t.symbol = later.symbol AND t.trade_time + INTERVAL '1' SECOND >= later.trade_time)
  SELECT symbol, window_end, AVG(change), LAST_VALUE(change)
  FROM TABLE(TUMBLE(TABLE marked, DESCRIPTOR(mark_time), INTERVAL '1' SECOND)) GROUP BY symbol, window_start, window_end;

CREATE QUERY spread_bars AS
  WITH spreads AS (
    SELECT t.symbol, t.trade_time, t.price - q.price AS spread FROM trades t
    ASOF JOIN others q ON t.symbol = q.symbol AND t.trade_time >= q.trade_time)
  SELECT symbol, window_end, FIRST_VALUE(spread)
  FROM TABLE(TUMBLE(TABLE spreads, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) GROUP BY symbol, window_start, window_end;

CREATE QUERY last_bar AS
  SELECT t.trade_id, b.volume FROM trades t ASOF LEFT JOIN (
    SELECT window_end, SUM(quantity) AS volume FROM TABLE(TUMBLE(TABLE others, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
    GROUP BY window_start, window_end) b ON t.trade_time >= b.window_end;

CREATE QUERY average AS
  SELECT AVG(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS 4 PRECEDING) AS mean FROM others;

CREATE QUERY prevailing_average AS
  SELECT t.trade_id, q.mean FROM trades t ASOF JOIN (
    SELECT *, AVG(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS 2 PRECEDING) AS mean FROM others) q
  ON t.symbol = q.symbol AND t.trade_time >= q.trade_time;

CREATE QUERY nearby AS
  SELECT t.trade_id, q.trade_id, q.venue FROM trades t, others q WHERE t.symbol = q.symbol AND t.price > q.price
  AND q.trade_time BETWEEN t.trade_time - INTERVAL '0.25' SECOND AND t.trade_time + INTERVAL '0.5' SECOND;

CREATE QUERY following AS
  SELECT t.trade_id, LAG(t.trade_id) OVER (PARTITION BY q.venue ORDER BY q.trade_time) AS previous FROM trades t JOIN others q
  ON t.symbol = q.symbol AND t.side = q.side
  AND q.trade_time > t.trade_time + INTERVAL '0.5' SECOND AND q.trade_time < t.trade_time + INTERVAL '1.5' SECOND;

CREATE QUERY uncancelled AS
  SELECT t.trade_id FROM trades t LEFT JOIN others c ON t.symbol = c.symbol AND t.venue = c.venue
  AND c.trade_time BETWEEN t.trade_time AND t.trade_time + INTERVAL '1' SECOND WHERE c.symbol IS NULL;

CREATE QUERY failing_condition AS
  SELECT t.trade_id, q.trade_id, q.side FROM trades t LEFT JOIN trades q ON t.symbol = q.symbol AND t.quantity / q.quantity > 2
  AND q.trade_time BETWEEN t.trade_time - INTERVAL '0.5' SECOND AND t.trade_time + INTERVAL '0.25' SECOND;

CREATE QUERY highest_trades AS
  SELECT t.trade_id, t.venue FROM trades t JOIN (
    SELECT MAX(price) AS high, window_end FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
    GROUP BY window_start, window_end) b ON t.price = b.high
  WHERE t.trade_time BETWEEN b.window_end - INTERVAL '1' SECOND AND b.window_end;

CREATE QUERY compared_bars AS
  SELECT * FROM (
    SELECT venue, side, window_start, window_end, SUM(quantity) AS volume
    FROM TABLE(HOP(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
    GROUP BY venue, side, window_start, window_end) a
  LEFT JOIN (
    SELECT venue, quantity, window_start, window_end, COUNT(*) AS row_count
    FROM TABLE(HOP(TABLE others, DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
    GROUP BY quantity, venue, window_start, window_end) b USING (venue, window_start, window_end)
  QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY row_count DESC) <= 5;

CREATE QUERY consolidated AS
  SELECT trade_id, price, side FROM trades WHERE 100 / quantity > 0
  UNION ALL SELECT trade_id, 7 / quantity, NULL FROM others
  UNION ALL SELECT trade_id, price, venue FROM trades WHERE 100 / quantity > 0;

CREATE QUERY consolidated_bars AS
  WITH both_streams AS (SELECT * FROM others UNION ALL SELECT * FROM trades)
  SELECT symbol, window_end, FIRST_VALUE(price), SUM(quantity)
  FROM TABLE(TUMBLE(TABLE both_streams, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) GROUP BY symbol, window_start, window_end;

CREATE QUERY consolidated_volume AS
  WITH both_streams AS (SELECT * FROM others UNION ALL SELECT * FROM trades)
  SELECT venue, window_end, COUNT(side) FROM TABLE(TUMBLE(TABLE both_streams, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
  WHERE venue IN ('XNAS', 'BATS') GROUP BY venue, window_start, window_end;

CREATE QUERY mixed_signals AS
  SELECT venue, MAX(price) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
  GROUP BY venue, side, window_start, window_end
  UNION ALL SELECT symbol, MIN(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS 2 PRECEDING) FROM others
  UNION ALL SELECT t.side, q.price FROM trades t ASOF JOIN others q ON t.symbol = q.symbol AND t.trade_time >= q.trade_time;

CREATE QUERY most_active AS
  WITH counts AS (
    SELECT symbol, COUNT(*) AS trade_count, window_start AS start_time, window_end AS end_time
    FROM TABLE(HOP(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND))
    GROUP BY symbol, window_start, window_end)
  SELECT c.symbol, m.* FROM counts c JOIN (SELECT MAX(trade_count) AS most, start_time, end_time FROM counts GROUP BY start_time, end_time) m
  ON c.start_time = m.start_time AND c.end_time = m.end_time AND c.trade_count >= m.most;

CREATE QUERY prevailing_bid AS
  SELECT t.trade_id, q.trade_id FROM others t ASOF LEFT JOIN trades q
  ON t.venue = q.venue AND t.trade_time > q.trade_time AND q.side = 'B' AND 100 / q.quantity >= 0;

CREATE QUERY same_window AS
  SELECT t.trade_id, q.trade_id, q.window_start
  FROM (SELECT * FROM TABLE(HOP(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '0.5' SECOND, INTERVAL '1' SECOND))) t
  LEFT JOIN HOP(TABLE others, DESCRIPTOR(trade_time), INTERVAL '0.5' SECOND, INTERVAL '1' SECOND) q
  ON t.symbol = q.symbol AND 1 / t.quantity = 1 / q.quantity AND t.window_start = q.window_start AND t.window_end = q.window_end;

CREATE QUERY uncancelled_bars AS
  WITH kept AS (
    SELECT t.* FROM trades t LEFT JOIN others c ON t.symbol = c.symbol AND t.venue = c.venue
    AND c.trade_time BETWEEN t.trade_time AND t.trade_time + INTERVAL '0.7' SECOND WHERE c.trade_id IS NULL)
  SELECT venue, window_start, LAST_VALUE(price) FROM TUMBLE(TABLE kept, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)
  GROUP BY venue, window_start, window_end;

CREATE QUERY windows_before_asof AS
  SELECT t.symbol, window_time, SUM(t.price - q.price) AS change
  FROM HOP(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '2' SECOND) t
  ASOF JOIN others q ON t.symbol = q.symbol AND t.trade_time >= q.trade_time
  GROUP BY t.symbol, window_start, window_end, window_time;

CREATE QUERY unbounded_pairs AS
  SELECT t.trade_id, t.venue, q.price FROM trades t JOIN others q ON t.trade_id % 500 = q.trade_id % 300
  WHERE t.side = 'B' AND 100 / q.quantity < 50;

CREATE QUERY same_side AS
  SELECT t.trade_id, q.trade_id AS other_id, q.side FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time + INTERVAL '1' SECOND
  WHERE q.side = t.side AND t.venue = q.venue;

CREATE QUERY same_quantity_anywhere AS
  SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON q.trade_time BETWEEN t.trade_time - INTERVAL '0.5' SECOND AND t.trade_time
  JOIN symbols s ON s.symbol = q.symbol WHERE q.quantity = t.quantity AND s.sector <> 'Energy';
