CREATE QUERY large_payments AS
SELECT account_id, payment_time, amount * exchange_rate AS converted
FROM payments
WHERE amount * exchange_rate > 50000000;

CREATE QUERY reportable_payments AS
SELECT p.account_id, p.payment_time, c.clearing_house, ROUND(p.amount * p.exchange_rate, 2) AS converted
FROM payments p
JOIN currencies c ON p.currency = c.currency
WHERE p.amount * p.exchange_rate > c.reporting_limit;

CREATE QUERY risky_payments AS
SELECT account_id, payment_time, UPPER(merchant) || '/' || COALESCE(method, 'unknown') AS route
FROM payments
WHERE risk_score > 950 AND online;

CREATE QUERY excessive_fees AS
SELECT merchant, payment_time, fee / amount AS fee_share
FROM payments
WHERE fee / amount > 30;

CREATE QUERY unknown_origin AS
SELECT account_id, payment_time, merchant, amount
FROM payments
WHERE country_code IS NULL AND merchant LIKE '%77%';

CREATE QUERY spending_spike AS
SELECT account_id, payment_time, amount, AVG(amount * exchange_rate) OVER w AS usual
FROM payments
WINDOW w AS (PARTITION BY account_id ORDER BY payment_time ROWS 14 PRECEDING)
QUALIFY amount * exchange_rate > 14.99 * AVG(amount * exchange_rate) OVER w;

CREATE QUERY card_testing AS
SELECT account_id, payment_time, COUNT(*) OVER w AS attempt_count
FROM payments
WHERE amount < 1.2 AND online
WINDOW w AS (PARTITION BY account_id ORDER BY payment_time RANGE INTERVAL '5' SECOND PRECEDING)
QUALIFY COUNT(*) OVER w BETWEEN 3 AND 10;

CREATE QUERY country_change AS
SELECT account_id, payment_time, country_code, LAG(country_code) OVER w AS previous_country
FROM payments
WHERE NOT online
WINDOW w AS (PARTITION BY account_id ORDER BY payment_time)
QUALIFY country_code <> LAG(country_code) OVER w AND risk_score > 900;

CREATE QUERY running_balance AS
SELECT account_id, payment_time, SUM(amount * exchange_rate - COALESCE(fee, 0)) OVER w AS balance
FROM payments
WHERE MOD(account_id, 250) = 0
WINDOW w AS (PARTITION BY account_id ORDER BY payment_time ROWS UNBOUNDED PRECEDING);

CREATE QUERY merchant_record AS
SELECT merchant, payment_time, amount * exchange_rate AS converted
FROM payments
WINDOW w AS (PARTITION BY merchant ORDER BY payment_time ROWS 299 PRECEDING)
QUALIFY amount * exchange_rate = MAX(amount * exchange_rate) OVER w AND amount > 100000;

CREATE QUERY weighted_rate AS
SELECT currency, payment_time, SUM(amount * exchange_rate) OVER w / SUM(amount) OVER w AS rate
FROM payments
WHERE amount > 1000000
WINDOW w AS (PARTITION BY currency ORDER BY payment_time ROWS 999 PRECEDING);

CREATE QUERY repeated_purchase AS
SELECT account_id, merchant, payment_time, SUM(amount) OVER w AS total
FROM payments
WHERE risk_score > 500
WINDOW w AS (PARTITION BY account_id, merchant ORDER BY payment_time RANGE INTERVAL '1' SECOND PRECEDING)
QUALIFY COUNT(*) OVER w > 1;

CREATE QUERY merchant_revenue AS
SELECT merchant, window_end, SUM(amount * exchange_rate) AS revenue, SUM(fee) AS fees, COUNT(*) AS payment_count
FROM TUMBLE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '5' SECOND)
GROUP BY merchant, window_start, window_end;

CREATE QUERY merchant_risk AS
SELECT merchant, window_end, SUM(amount * risk_score) / SUM(amount) AS weighted_risk
FROM HOP(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '5' SECOND, INTERVAL '20' SECOND)
GROUP BY merchant, window_start, window_end
HAVING COUNT(*) >= 50;

CREATE QUERY merchant_methods AS
SELECT merchant, method, window_end, AVG(amount) AS mean_amount
FROM TUMBLE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '20' SECOND)
GROUP BY merchant, method, window_start, window_end;

CREATE QUERY merchant_customers AS
SELECT merchant, window_end, COUNT(DISTINCT account_id) AS account_count
FROM TUMBLE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '10' SECOND)
WHERE amount > 5000
GROUP BY merchant, window_start, window_end;

CREATE QUERY account_exposure AS
SELECT account_id, window_end, SUM(amount * exchange_rate) AS exposure
FROM HOP(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '10' SECOND, INTERVAL '60' SECOND)
GROUP BY account_id, window_start, window_end
HAVING SUM(amount * exchange_rate) > 200000000;

CREATE QUERY split_payments AS
SELECT account_id, window_end, COUNT(*) AS payment_count, SUM(amount) AS total
FROM TUMBLE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '30' SECOND)
WHERE amount BETWEEN 8000 AND 9999.99
GROUP BY account_id, window_start, window_end
HAVING COUNT(*) >= 3;

CREATE QUERY currency_rates AS
SELECT currency, window_end, SUM(amount * exchange_rate) / SUM(amount) AS mean_rate,
  FIRST_VALUE(exchange_rate) AS first_rate, LAST_VALUE(exchange_rate) AS last_rate
FROM TUMBLE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '1' SECOND)
GROUP BY currency, window_start, window_end;

CREATE QUERY currency_volatility AS
SELECT currency, window_end, STDDEV(exchange_rate) AS volatility
FROM HOP(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '2' SECOND, INTERVAL '30' SECOND)
GROUP BY currency, window_start, window_end;

CREATE QUERY currency_extremes AS
SELECT currency, window_end, MIN(amount * exchange_rate) AS low, MAX(amount * exchange_rate) AS high
FROM TUMBLE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '2' SECOND)
WHERE online
GROUP BY currency, window_start, window_end;

CREATE QUERY country_volume AS
SELECT country_code, currency, window_end, SUM(amount * exchange_rate) AS volume
FROM TUMBLE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '10' SECOND)
GROUP BY country_code, currency, window_start, window_end;

CREATE QUERY online_share AS
SELECT country_code, window_end, SUM(amount) FILTER (WHERE online) / SUM(amount) AS online_share
FROM TUMBLE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '5' SECOND)
GROUP BY country_code, window_start, window_end;

CREATE QUERY method_commission AS
SELECT method, window_end,
  SUM(CASE WHEN online THEN amount * 0.029 + 0.30 ELSE amount * 0.015 END) AS commission
FROM CUMULATE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '2' SECOND, INTERVAL '600' SECOND)
GROUP BY method, window_start, window_end;

CREATE QUERY risk_histogram AS
SELECT risk_score / 50 AS bucket, window_end, COUNT(*) AS payment_count, AVG(fee) AS mean_fee
FROM TUMBLE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '1' SECOND)
GROUP BY risk_score / 50, window_start, window_end;

CREATE QUERY gross_volume AS
SELECT window_end, SUM(CAST(amount * exchange_rate AS DECIMAL(18, 2))) AS volume
FROM CUMULATE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '1' SECOND, INTERVAL '60' SECOND)
GROUP BY window_start, window_end;

CREATE QUERY clearing_totals AS
SELECT c.clearing_house, p.window_end, SUM(p.amount * p.exchange_rate) AS volume
FROM TUMBLE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '1' SECOND) p
LEFT JOIN currencies c ON p.currency = c.currency
GROUP BY c.clearing_house, p.window_start, p.window_end;

CREATE QUERY clearing_inverse AS
SELECT c.clearing_house, p.method, p.window_end, SUM(p.amount / p.exchange_rate) AS volume
FROM HOP(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '5' SECOND, INTERVAL '15' SECOND) p
JOIN currencies c ON p.currency = c.currency
WHERE p.country_code NOT IN (1, 2, 3)
GROUP BY c.clearing_house, p.method, p.window_start, p.window_end;

CREATE QUERY top_merchants AS
SELECT merchant, window_end, revenue
FROM (SELECT merchant, window_start, window_end, SUM(amount * exchange_rate) AS revenue
  FROM TUMBLE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '5' SECOND)
  GROUP BY merchant, window_start, window_end)
QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY revenue DESC) <= 25;

CREATE QUERY currency_trend AS
SELECT currency, window_time,
  AVG(volume) OVER (PARTITION BY currency ORDER BY window_time ROWS 9 PRECEDING) AS mean_volume
FROM (SELECT currency, window_time, SUM(amount * exchange_rate) AS volume
  FROM TUMBLE(TABLE payments, DESCRIPTOR(payment_time), INTERVAL '1' SECOND)
  GROUP BY currency, window_start, window_end, window_time);
