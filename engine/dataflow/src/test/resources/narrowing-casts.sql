-- Casts that change no word, and can only overflow.
CREATE QUERY narrow_decimal AS SELECT trade_id FROM trades WHERE CAST(price AS DECIMAL(6, 4)) > 99;
CREATE QUERY narrow_integer AS SELECT trade_id, CAST(quantity AS INT) IN (1, 7) AS a FROM trades;
