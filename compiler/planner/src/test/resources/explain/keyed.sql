CREATE QUERY largest_trades AS
  SELECT symbol, n FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY quantity DESC) AS n
  FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' DAY, 'America/New_York')) WHERE n <= 5;

CREATE QUERY largest_prices AS
  SELECT price FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' DAY, 'America/New_York')
  QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY quantity DESC) <= 5;

CREATE QUERY session_volumes AS
  SELECT symbol, SUM(quantity) FROM SESSION(TABLE trades PARTITION BY symbol, DESCRIPTOR(trade_time), INTERVAL '5' SECOND)
  GROUP BY symbol, window_start, window_end;

CREATE QUERY session_highs AS
  SELECT MAX(price) FROM SESSION(TABLE trades PARTITION BY symbol, DESCRIPTOR(trade_time), INTERVAL '5' SECOND)
  WHERE symbol = 'A' GROUP BY symbol, window_start, window_end;

CREATE QUERY expiring_frames AS
  SELECT LAG(price) OVER (PARTITION BY symbol, SESSION(trade_time, INTERVAL '1' HOUR) ORDER BY trade_time) FROM trades;

CREATE QUERY filled_bars AS
  SELECT symbol, LOCF(LAST_VALUE(price)), COUNT(*)
  FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' MINUTE, GAP_FILL => INTERVAL '1' HOUR)
  GROUP BY symbol, window_start, window_end;
