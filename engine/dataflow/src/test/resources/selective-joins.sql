-- Interval joins whose consumers all keep few pairs. Those with equal intervals share a join.

CREATE QUERY spikes AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time
  WHERE q.price > t.price * 1.03;

CREATE QUERY dips AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time
  WHERE t.side = 'B' AND q.side = 'S' AND t.price - q.price >= 3.5;

CREATE QUERY either_way AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time
  WHERE ABS(q.price - t.price) > 3.8 AND t.venue <> 'XNAS';

CREATE QUERY bands AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time AND t.trade_time + INTERVAL '2' SECOND
  WHERE ABS(2 * q.price - 2 * t.price + 1) < 0.05;

CREATE QUERY larger_later AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time AND t.trade_time + INTERVAL '2' SECOND
  WHERE q.quantity > t.quantity AND t.quantity >= 1500;

CREATE QUERY any_of_three AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time AND t.trade_time + INTERVAL '2' SECOND
  WHERE -q.price >= 1.03 * -t.price + 6 OR t.quantity = 7 AND q.quantity = 1 OR q.price BETWEEN t.price - 0.01 AND t.price;

CREATE QUERY overflowing AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time + INTERVAL '1' SECOND
  WHERE q.quantity * 2 > t.quantity * 100000 AND t.side = 'B';

CREATE QUERY null_beside_error AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time + INTERVAL '1' SECOND
  WHERE NULLIF(t.quantity, 100) > q.quantity + 1000 AND 300 / q.quantity > 2;

CREATE QUERY doubles AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time + INTERVAL '1' SECOND
  WHERE CAST(q.price AS DOUBLE) * 0.97 > CAST(t.price AS DOUBLE);

CREATE QUERY null_operands AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '2' SECOND AND t.trade_time - INTERVAL '1' SECOND
  WHERE NULLIF(t.quantity, 100) <= q.quantity - 200000.5;

CREATE QUERY mixed_equality AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '2' SECOND AND t.trade_time - INTERVAL '1' SECOND
  WHERE t.quantity = ROUND(q.price);

CREATE QUERY after_lookup AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time + INTERVAL '1' SECOND AND t.trade_time + INTERVAL '3' SECOND
  JOIN symbols s ON s.symbol = t.symbol WHERE s.sector <> 'Energy' AND q.price + q.quantity < t.price - 2;

CREATE QUERY large_or_unmatched AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t LEFT JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time + INTERVAL '1' SECOND
  WHERE t.quantity >= 1500 AND (q.price IS NULL OR q.price > t.price);

CREATE QUERY failing_left_rows AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t LEFT JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time + INTERVAL '1' SECOND
  WHERE 300 / t.quantity > 200;

CREATE QUERY conditional AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t LEFT JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time AND t.trade_time + INTERVAL '1' SECOND
  AND q.price > t.price + 3 AND t.side = 'B';

CREATE QUERY conditional_errors AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t LEFT JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time AND t.trade_time + INTERVAL '2' SECOND
  AND (q.quantity * 2 < t.quantity OR t.side = 'S' AND q.venue = 'BATS') WHERE t.venue < 'F';

CREATE QUERY unbounded AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.venue = q.venue AND q.price > t.price + 3.9;

CREATE QUERY keyless AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON q.trade_time BETWEEN t.trade_time - INTERVAL '5' SECOND AND t.trade_time + INTERVAL '5' SECOND
  WHERE q.price > t.price + 3.9 AND t.quantity < 1000;

-- Equalities that a short join tests within a key, and that a long one adds to its keys.

CREATE QUERY equal_sides AS SELECT t.trade_id, q.trade_id AS other_id, t.note, q.note AS other_note
  FROM (SELECT *, venue || ' at ' || CAST(price AS VARCHAR) AS note FROM trades) t
  JOIN (SELECT *, symbol || CAST(quantity AS VARCHAR) AS note FROM others) q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time + INTERVAL '1' SECOND
  WHERE t.side = q.side AND q.venue = t.venue;

CREATE QUERY equal_and_larger AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time + INTERVAL '0.5' SECOND AND t.trade_time + INTERVAL '2' SECOND
  WHERE t.quantity = q.quantity AND q.price > t.price AND q.side = 'B';

CREATE QUERY equal_for_long AS SELECT t.trade_id, q.trade_id AS other_id FROM trades t JOIN others q
  ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '5' SECOND AND t.trade_time
  WHERE t.quantity = q.quantity;
