-- Result rows near the size limit, for input with long venue names.

CREATE QUERY plain AS SELECT trade_id, venue, side FROM trades;

CREATE QUERY shares_records AS SELECT trade_id, venue, side FROM trades WHERE trade_id > 3;

CREATE QUERY has_other_errors AS SELECT venue, side, 1 / MOD(trade_id, 3) AS a FROM trades;

CREATE QUERY has_long_key AS
  SELECT side, COUNT(*) AS a FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '2' SECOND))
  GROUP BY venue, side, window_start, window_end;
