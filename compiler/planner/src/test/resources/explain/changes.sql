CREATE QUERY volumes AS
SELECT symbol, FLOOR(trade_time TO DAY) AS trade_date, SUM(quantity) AS volume FROM trades
GROUP BY symbol, FLOOR(trade_time TO DAY) EMIT CHANGES EVERY INTERVAL '1' SECOND;

CREATE QUERY highest AS
SELECT symbol, MAX(price) AS price FROM LATEST(TABLE trades, DESCRIPTOR(symbol, venue))
GROUP BY symbol EMIT CHANGES EVERY INTERVAL '1' SECOND;

CREATE QUERY lowest AS
SELECT symbol, MIN(price) AS price FROM LATEST(TABLE trades, DESCRIPTOR(symbol, venue))
GROUP BY symbol HAVING COUNT(*) > 1 EMIT CHANGES EVERY INTERVAL '1' SECOND;

CREATE QUERY sectors AS
SELECT sector, FLOOR(trade_time TO MINUTE) AS bar_time, LAST_VALUE(price) AS price
FROM LATEST(TABLE trades, DESCRIPTOR(trade_id), DESCRIPTOR(trade_time), INTERVAL '15' MINUTE) JOIN symbols USING (symbol)
GROUP BY sector, FLOOR(trade_time TO MINUTE) EMIT CHANGES EVERY INTERVAL '1' SECOND;
