-- Joins with intervals shorter than most steps, so that they omit rows of the input that arrives second.

CREATE QUERY earlier AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '0.02' SECOND AND t.trade_time;

CREATE QUERY later AS SELECT t.trade_id, q.trade_id AS other_id FROM others t JOIN trades q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time AND t.trade_time + INTERVAL '0.01' SECOND;

CREATE QUERY simultaneous AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time AND t.trade_time;

CREATE QUERY well_before AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '0.26' SECOND AND t.trade_time - INTERVAL '0.25' SECOND;

CREATE QUERY well_after AS SELECT t.trade_id, q.trade_id AS other_id FROM others t JOIN trades q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time + INTERVAL '0.25' SECOND AND t.trade_time + INTERVAL '0.27' SECOND;

CREATE QUERY same_venue AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '0.03' SECOND AND t.trade_time + INTERVAL '0.01' SECOND
  WHERE t.venue = q.venue AND t.side = 'B';

CREATE QUERY same_side AS SELECT t.trade_id, q.trade_id AS other_id FROM others t JOIN trades q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time AND t.trade_time + INTERVAL '0.25' SECOND
  WHERE t.side = q.side AND q.quantity > 300;

CREATE QUERY outer_earlier AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t LEFT JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '0.01' SECOND AND t.trade_time;

CREATE QUERY outer_later AS SELECT t.trade_id, q.trade_id AS other_id FROM others t LEFT JOIN trades q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time + INTERVAL '0.01' SECOND AND t.trade_time + INTERVAL '0.05' SECOND
  WHERE t.quantity > 500;

CREATE QUERY outer_around AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t LEFT JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '0.25' SECOND AND t.trade_time + INTERVAL '0.02' SECOND
  WHERE t.side = 'S';

CREATE QUERY last AS SELECT t.trade_id, q.trade_id AS other_id FROM (SELECT * FROM trades WHERE quantity > 600) t
  ASOF LEFT JOIN others q ON t.symbol = q.symbol AND t.trade_time >= q.trade_time;

CREATE QUERY last_before AS SELECT t.trade_id, q.trade_id AS other_id FROM (SELECT * FROM others WHERE quantity > 600) t
  ASOF LEFT JOIN trades q ON t.symbol = q.symbol AND t.trade_time > q.trade_time;

CREATE QUERY last_well_before AS SELECT t.trade_id, q.trade_id AS other_id FROM (SELECT * FROM trades WHERE quantity > 600) t
  ASOF LEFT JOIN others q ON t.symbol = q.symbol AND t.trade_time - INTERVAL '0.25' SECOND >= q.trade_time;

CREATE QUERY last_after AS SELECT t.trade_id, q.trade_id AS other_id FROM (SELECT * FROM others WHERE quantity > 600) t
  ASOF LEFT JOIN trades q ON t.symbol = q.symbol AND t.trade_time + INTERVAL '0.02' SECOND >= q.trade_time;
