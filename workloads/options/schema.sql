CREATE TABLE option_quotes (
  symbol     VARCHAR NOT NULL,
  bid        DECIMAL(18, 4) NOT NULL,
  ask        DECIMAL(18, 4) NOT NULL,
  bid_size   BIGINT NOT NULL,
  ask_size   BIGINT NOT NULL,
  venue      VARCHAR NOT NULL,
  quote_time TIMESTAMP(6) NOT NULL,
  WATERMARK FOR quote_time AS quote_time - INTERVAL '0.2' SECOND
) WITH ('connector' = 'kafka', 'topic' = 'option_quotes', 'format' = 'avro');

CREATE TABLE contracts (
  symbol      VARCHAR PRIMARY KEY,
  underlying  VARCHAR NOT NULL,
  expiry_days INT NOT NULL,
  side        VARCHAR NOT NULL,
  strike      DECIMAL(9, 2) NOT NULL
);
