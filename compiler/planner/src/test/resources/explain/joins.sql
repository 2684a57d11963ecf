CREATE TABLE quotes (ticker VARCHAR, bid DECIMAL(18, 4), ask DECIMAL(18, 4), venue VARCHAR, quote_time TIMESTAMP(6),
  WATERMARK FOR quote_time AS quote_time) WITH ('topic' = 'quotes', 'format' = 'avro', 'partitioned-by' = 'ticker');

CREATE TABLE orders (order_id BIGINT, symbol VARCHAR, order_time TIMESTAMP(3), WATERMARK FOR order_time AS order_time)
  WITH ('topic' = 'orders', 'format' = 'avro', 'partitioned-by' = 'symbol');

CREATE QUERY spread AS
  SELECT t.symbol, t.price - q.bid FROM trades t ASOF JOIN quotes q ON t.symbol = q.ticker AND t.trade_time >= q.quote_time;

CREATE QUERY large_trades AS
  SELECT t.price, q.ask FROM (SELECT * FROM trades WHERE quantity > 1000) t ASOF LEFT JOIN quotes q
  ON q.quote_time <= t.trade_time AND q.ticker = t.symbol TOLERANCE INTERVAL '5' SECOND;

CREATE QUERY partitioned_alike AS
  SELECT o.order_id, q.bid FROM orders o LEFT JOIN quotes q ON o.symbol = q.ticker AND q.venue = 'XNAS'
  AND q.quote_time BETWEEN o.order_time AND o.order_time + INTERVAL '1' SECOND WHERE o.symbol IN ('A', 'B');

CREATE QUERY activity AS
  WITH messages AS (SELECT symbol, order_time FROM orders UNION ALL SELECT ticker, quote_time FROM quotes)
  SELECT symbol, COUNT(*) FROM TABLE(TUMBLE(TABLE messages, DESCRIPTOR(order_time), INTERVAL '1' SECOND))
  GROUP BY symbol, window_start, window_end;
