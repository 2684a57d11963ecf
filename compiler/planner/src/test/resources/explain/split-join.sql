CREATE QUERY last_purchase AS
  SELECT t.price - p.price FROM trades t ASOF JOIN trades p ON t.symbol = p.symbol AND t.trade_time > p.trade_time AND p.side = 'B';
