-- Joins and filters that the planner must not move past the operator that needs them.

CREATE QUERY join_after_panes AS
  SELECT t.symbol, COUNT(*) AS a FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '2' SECOND)) t
  JOIN symbols s ON t.symbol = s.symbol GROUP BY t.symbol, window_start, window_end;

CREATE QUERY join_before_panes AS
  SELECT t.symbol, MAX(s.sector) AS a FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '2' SECOND)) t
  JOIN symbols s ON t.symbol = s.symbol GROUP BY t.symbol, window_start, window_end;

CREATE QUERY constant_filter AS
  SELECT trade_id FROM trades WHERE 'b' LIKE 'a%';
