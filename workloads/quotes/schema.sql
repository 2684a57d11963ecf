CREATE TABLE trades (
  trade_id   BIGINT NOT NULL,
  symbol     VARCHAR NOT NULL,
  price      DECIMAL(18, 4) NOT NULL,
  quantity   BIGINT NOT NULL,
  venue      VARCHAR NOT NULL,
  side       VARCHAR,
  trade_time TIMESTAMP(6) NOT NULL,
  WATERMARK FOR trade_time AS trade_time - INTERVAL '0.2' SECOND
) WITH ('connector' = 'kafka', 'topic' = 'trades', 'format' = 'avro');

CREATE TABLE quotes (
  symbol     VARCHAR NOT NULL,
  bid        DECIMAL(18, 4) NOT NULL,
  ask        DECIMAL(18, 4) NOT NULL,
  bid_size   BIGINT NOT NULL,
  ask_size   BIGINT NOT NULL,
  venue      VARCHAR NOT NULL,
  quote_time TIMESTAMP(6) NOT NULL,
  WATERMARK FOR quote_time AS quote_time - INTERVAL '0.2' SECOND
) WITH ('connector' = 'kafka', 'topic' = 'quotes', 'format' = 'avro');

CREATE TABLE symbols (
  symbol   VARCHAR PRIMARY KEY,
  sector   VARCHAR NOT NULL,
  industry VARCHAR NOT NULL
);
