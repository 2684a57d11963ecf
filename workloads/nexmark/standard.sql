-- Pass through
CREATE QUERY q0 AS
SELECT auction, bidder, price, date_time, extra FROM bid;

-- Currency conversion
CREATE QUERY q1 AS
SELECT auction, bidder, price * 0.908 AS euros, date_time, extra FROM bid;

-- Selection
CREATE QUERY q2 AS
SELECT auction, price FROM bid WHERE auction % 123 = 0;

-- Local item suggestion
CREATE QUERY q3 AS
SELECT p.name, p.city, p.state, a.id AS auction
FROM person p JOIN auction a ON p.id = a.seller
WHERE p.state IN ('CA', 'ID', 'OR') AND a.category = 10;

-- Hot items
CREATE QUERY q5 AS
WITH counts AS (
  SELECT auction, window_start, window_end, COUNT(*) AS bids
  FROM TABLE(HOP(TABLE bid, DESCRIPTOR(date_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
  GROUP BY auction, window_start, window_end)
SELECT c.auction, c.bids, c.window_end
FROM counts c
JOIN (SELECT window_start, window_end, MAX(bids) AS bids FROM counts GROUP BY window_start, window_end) most
ON c.window_start = most.window_start AND c.window_end = most.window_end AND c.bids = most.bids;

-- Highest bid
CREATE QUERY q7 AS
WITH highest AS (
  SELECT window_time, MAX(price) AS price
  FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(date_time), INTERVAL '10' SECOND))
  GROUP BY window_start, window_end, window_time)
SELECT b.auction, b.bidder, b.price, b.date_time, b.extra
FROM bid b JOIN highest h
ON b.price = h.price AND b.date_time > h.window_time - INTERVAL '10' SECOND AND b.date_time <= h.window_time;

-- Monitor new users
CREATE QUERY q8 AS
WITH newcomers AS (
  SELECT id, name, window_start, window_end
  FROM TABLE(TUMBLE(TABLE person, DESCRIPTOR(date_time), INTERVAL '10' SECOND))
  GROUP BY id, name, window_start, window_end),
sellers AS (
  SELECT seller, window_start, window_end
  FROM TABLE(TUMBLE(TABLE auction, DESCRIPTOR(date_time), INTERVAL '10' SECOND))
  GROUP BY seller, window_start, window_end)
SELECT n.id, n.name, n.window_start
FROM newcomers n JOIN sellers a ON n.id = a.seller AND n.window_start = a.window_start AND n.window_end = a.window_end;

-- Log to a file system: the rows with the names of their directories
CREATE QUERY q10 AS
SELECT auction, bidder, price, date_time, extra,
  DATE_FORMAT(date_time, 'yyyy-MM-dd') AS bid_date, DATE_FORMAT(date_time, 'HH:mm') AS bid_minute
FROM bid;

-- User sessions
CREATE QUERY q11 AS
SELECT bidder, window_start, window_end, COUNT(*) AS bids
FROM TABLE(SESSION(TABLE bid PARTITION BY bidder, DESCRIPTOR(date_time), INTERVAL '10' SECOND))
GROUP BY bidder, window_start, window_end;

-- Processing-time windows, here in event time
CREATE QUERY q12 AS
SELECT bidder, window_start, window_end, COUNT(*) AS bids
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(date_time), INTERVAL '10' SECOND))
GROUP BY bidder, window_start, window_end;

-- Bounded side input join
CREATE QUERY q13 AS
SELECT b.auction, b.bidder, b.price, b.date_time, s.label FROM bid b JOIN side_input s ON b.auction % 500 = s.id;

-- Calculation
CREATE QUERY q14 AS
SELECT auction, bidder, euros, date_time, extra,
  CASE WHEN HOUR(date_time) IN (7, 19) THEN 'other' WHEN HOUR(date_time) BETWEEN 8 AND 18 THEN 'day' ELSE 'night' END AS time_of_day,
  CHAR_LENGTH(extra) - CHAR_LENGTH(REPLACE(extra, 'c', '')) AS c_count
FROM (SELECT *, price * 0.908 AS euros FROM bid)
WHERE euros > 1000000 AND euros < 50000000;

-- Expand bid with auction
CREATE QUERY q20 AS
SELECT b.*, a.item_name, a.description, a.initial_bid, a.reserve, a.date_time AS opened, a.expires, a.seller, a.category,
  a.extra AS auction_extra
FROM bid b JOIN auction a ON b.auction = a.id
WHERE a.category = 10;

-- Add channel ID
CREATE QUERY q21 AS
SELECT * FROM (
  SELECT auction, bidder, price, channel,
    CASE LOWER(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1' WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3'
      ELSE REGEXP_EXTRACT(url, '[?&]channel_id=([^&]*)', 1) END AS channel_id
  FROM bid)
WHERE channel_id IS NOT NULL;

-- Get URL directories
CREATE QUERY q22 AS
SELECT auction, bidder, price, channel,
  SPLIT_PART(url, '/', 4) AS directory_1, SPLIT_PART(url, '/', 5) AS directory_2, SPLIT_PART(url, '/', 6) AS directory_3
FROM bid;
