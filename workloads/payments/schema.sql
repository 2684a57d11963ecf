CREATE TABLE payments (
  payment_time  TIMESTAMP(6) NOT NULL,
  account_id    BIGINT NOT NULL,
  merchant      VARCHAR NOT NULL,
  currency      VARCHAR NOT NULL,
  method        VARCHAR,
  country_code  INT,
  amount        DECIMAL(18, 8) NOT NULL,
  exchange_rate DECIMAL(18, 10) NOT NULL,
  fee           DECIMAL(9, 2),
  risk_score    INT NOT NULL,
  online        BOOLEAN NOT NULL,
  WATERMARK FOR payment_time AS payment_time - INTERVAL '0.2' SECOND
) WITH ('connector' = 'kafka', 'topic' = 'payments', 'format' = 'avro');

CREATE TABLE currencies (
  currency        VARCHAR PRIMARY KEY,
  clearing_house  VARCHAR NOT NULL,
  reporting_limit DECIMAL(18, 2) NOT NULL
);
