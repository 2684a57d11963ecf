CREATE QUERY effective_spread AS
SELECT t.symbol, t.trade_time, 2 * ABS(t.price - (q.bid + q.ask) / 2) AS spread
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time;

CREATE QUERY prevailing_quote AS
SELECT t.symbol, t.trade_time, t.trade_id, t.price, t.quantity, q.bid, q.ask, q.venue, q.quote_time
FROM trades t ASOF LEFT JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time TOLERANCE INTERVAL '5' SECOND;

CREATE QUERY trade_sign AS
SELECT t.symbol, t.trade_time, SIGN(t.price - (q.bid + q.ask) / 2) AS direction
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time > q.quote_time;

CREATE QUERY trade_through AS
SELECT t.symbol, t.trade_time, t.venue, t.price, q.bid, q.ask
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time TOLERANCE INTERVAL '1' SECOND
WHERE t.price < q.bid * 0.9998 OR t.price > q.ask * 1.0002;

CREATE QUERY unquoted_trade AS
SELECT t.symbol, t.trade_time, t.price, t.quantity
FROM trades t ASOF LEFT JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time TOLERANCE INTERVAL '0.5' SECOND
WHERE q.bid IS NULL;

CREATE QUERY block_trade AS
SELECT t.symbol, t.trade_time, t.quantity, (t.price / ((q.bid + q.ask) / 2) - 1) * 10000 AS premium
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
WHERE t.quantity >= 5000;

CREATE QUERY oversized_trade AS
SELECT t.symbol, t.trade_time, t.side, t.quantity, q.bid_size, q.ask_size
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
WHERE t.quantity > 5 * CASE t.side WHEN 'B' THEN q.ask_size WHEN 'S' THEN q.bid_size END;

CREATE QUERY price_improvement AS
SELECT t.symbol, t.trade_time, CASE t.side WHEN 'B' THEN q.ask - t.price ELSE t.price - q.bid END AS improvement
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
WHERE t.venue = 'FINR' AND t.quantity < 100 AND t.side IS NOT NULL;

CREATE QUERY venue_quote AS
SELECT t.symbol, t.trade_time, t.venue, t.price, q.bid, q.ask
FROM trades t ASOF LEFT JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time AND t.venue = q.venue
  TOLERANCE INTERVAL '10' SECOND
WHERE t.quantity >= 1000;

CREATE QUERY primary_quote AS
SELECT t.symbol, t.trade_time, t.price - (q.bid + q.ask) / 2 AS distance
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time AND q.venue = 'XNYS'
WHERE t.venue = 'IEXG';

CREATE QUERY realized_spread AS
SELECT t.symbol, t.trade_time, 2 * IF(t.side = 'B', 1, -1) * (t.price - (q.bid + q.ask) / 2) AS spread
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time + INTERVAL '1' SECOND >= q.quote_time
WHERE t.side IS NOT NULL AND t.quantity >= 500;

CREATE QUERY watchlist_quote_age AS
SELECT t.symbol, t.trade_time, TIMESTAMPDIFF(MICROSECOND, q.quote_time, t.trade_time) AS age
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
WHERE t.symbol IN ('HHGRG', 'WFPO', 'PFTK', 'RJIP', 'YBTI', 'ZLFX');

CREATE QUERY sector_imbalance AS
SELECT t.symbol, t.trade_time, CAST(q.bid_size - q.ask_size AS DOUBLE) / (q.bid_size + q.ask_size) AS imbalance
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
JOIN symbols s ON t.symbol = s.symbol
WHERE s.sector = 'Financials';

CREATE QUERY average_spread AS
SELECT t.symbol, t.trade_time, AVG(q.ask - q.bid) OVER (PARTITION BY t.symbol ORDER BY t.trade_time ROWS 49 PRECEDING) AS spread
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time;

CREATE QUERY spread_alert AS
SELECT t.symbol, t.trade_time, q.ask - q.bid AS spread
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
QUALIFY spread > 1.8 * AVG(q.ask - q.bid) OVER (PARTITION BY t.symbol ORDER BY t.trade_time ROWS 199 PRECEDING);

CREATE QUERY smoothed_microprice AS
SELECT t.symbol, t.trade_time,
  EMA((q.bid * q.ask_size + q.ask * q.bid_size) / (q.bid_size + q.ask_size), 0.1) OVER w AS microprice
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
WHERE t.venue = 'XNAS'
WINDOW w AS (PARTITION BY t.symbol ORDER BY t.trade_time);

CREATE QUERY order_flow AS
SELECT t.symbol, t.trade_time, SUM(SIGN(t.price - (q.bid + q.ask) / 2) * t.quantity) OVER w AS flow
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
WINDOW w AS (PARTITION BY t.symbol ORDER BY t.trade_time RANGE INTERVAL '5' SECOND PRECEDING)
QUALIFY t.quantity >= 1000;

CREATE QUERY midpoint_jump AS
SELECT t.symbol, t.trade_time, q.bid + q.ask - LAG(q.bid + q.ask) OVER (PARTITION BY t.symbol ORDER BY t.trade_time) AS jump
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
QUALIFY ABS(jump) > 0.004 * t.price;

CREATE QUERY bid_breakout AS
SELECT t.symbol, t.trade_time, t.price
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
WHERE t.symbol IN ('USWCD', 'VJLL', 'IMKO', 'VQQN', 'FKGN')
QUALIFY t.price > MAX(q.bid) OVER (PARTITION BY t.symbol ORDER BY t.trade_time ROWS 99 PRECEDING);

CREATE QUERY midpoint_bars AS
SELECT t.symbol, window_end, FIRST_VALUE((q.bid + q.ask) / 2) AS open, MAX(q.bid) AS high, MIN(q.ask) AS low,
  LAST_VALUE((q.bid + q.ask) / 2) AS close
FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) t
ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
GROUP BY t.symbol, window_start, window_end;

CREATE QUERY weighted_spread AS
SELECT t.symbol, window_end, SUM(2 * ABS(t.price - (q.bid + q.ask) / 2) * t.quantity) / SUM(t.quantity) AS spread
FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '5' SECOND) t
ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
GROUP BY t.symbol, window_start, window_end;

CREATE QUERY buy_volume AS
SELECT t.symbol, window_end, SUM(t.quantity) FILTER (WHERE t.price > (q.bid + q.ask) / 2) AS bought, SUM(t.quantity) AS volume
FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '10' SECOND) t
ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
GROUP BY t.symbol, window_start, window_end
HAVING COUNT(*) >= 20;

CREATE QUERY venue_quality AS
SELECT t.venue, window_end, COUNT(*) FILTER (WHERE t.price BETWEEN q.bid AND q.ask) AS inside, COUNT(*) AS trades
FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) t
ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
GROUP BY t.venue, window_start, window_end;

CREATE QUERY sector_spread AS
SELECT s.sector, window_end, AVG(CAST(q.ask - q.bid AS DOUBLE) / t.price) * 10000 AS basis_points
FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) t
ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
JOIN symbols s ON t.symbol = s.symbol
GROUP BY s.sector, window_start, window_end;

CREATE QUERY industry_cost AS
SELECT s.industry, window_end, SUM(ABS(t.price - (q.bid + q.ask) / 2) * t.quantity) AS cost
FROM CUMULATE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '5' SECOND, INTERVAL '1' MINUTE) t
ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
JOIN symbols s ON t.symbol = s.symbol
GROUP BY s.industry, window_start, window_end;

CREATE QUERY quote_coverage AS
SELECT window_end, COUNT(q.bid) AS quoted, COUNT(*) AS trades
FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) t
ASOF LEFT JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time TOLERANCE INTERVAL '0.1' SECOND
GROUP BY window_start, window_end;

CREATE QUERY spread_volatility AS
SELECT t.symbol, window_end, STDDEV(q.ask - q.bid) AS deviation
FROM HOP(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '5' SECOND, INTERVAL '30' SECOND) t
ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
WHERE t.venue <> 'FINR'
GROUP BY t.symbol, window_start, window_end;

CREATE QUERY venue_pairs AS
SELECT t.venue, q.venue AS quote_venue, window_end, SUM(t.quantity) AS volume, MEDIAN(q.bid_size + q.ask_size) AS depth
FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '2' SECOND) t
ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
GROUP BY t.venue, q.venue, window_start, window_end;

CREATE QUERY size_impact AS
SELECT t.symbol, window_end, REGR_SLOPE(ABS(t.price - (q.bid + q.ask) / 2), t.quantity) AS slope
FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '15' SECOND) t
ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
WHERE t.quantity >= 100
GROUP BY t.symbol, window_start, window_end;

CREATE QUERY widest_spreads AS
SELECT * FROM (
  SELECT t.symbol, window_start, window_end, MAX(q.ask - q.bid) AS spread
  FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '5' SECOND) t
  ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
  GROUP BY t.symbol, window_start, window_end)
QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY spread DESC) <= 10;
