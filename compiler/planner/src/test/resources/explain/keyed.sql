CREATE QUERY largest_trades AS
  SELECT symbol, n FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY quantity DESC) AS n
  FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' DAY, 'America/New_York')) WHERE n <= 5;

CREATE QUERY largest_prices AS
  SELECT price FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' DAY, 'America/New_York')
  QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY quantity DESC) <= 5;
