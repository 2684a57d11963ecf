CREATE TABLE person (
  id            BIGINT NOT NULL,
  name          VARCHAR NOT NULL,
  email_address VARCHAR NOT NULL,
  credit_card   VARCHAR NOT NULL,
  city          VARCHAR NOT NULL,
  state         VARCHAR NOT NULL,
  date_time     TIMESTAMP(3) NOT NULL,
  extra         VARCHAR NOT NULL,
  WATERMARK FOR date_time AS date_time - INTERVAL '0.2' SECOND
) WITH ('connector' = 'kafka', 'topic' = 'person', 'format' = 'avro');

CREATE TABLE auction (
  id          BIGINT NOT NULL,
  item_name   VARCHAR NOT NULL,
  description VARCHAR NOT NULL,
  initial_bid BIGINT NOT NULL,
  reserve     BIGINT NOT NULL,
  date_time   TIMESTAMP(3) NOT NULL,
  expires     TIMESTAMP(3) NOT NULL,
  seller      BIGINT NOT NULL,
  category    BIGINT NOT NULL,
  extra       VARCHAR NOT NULL,
  WATERMARK FOR date_time AS date_time - INTERVAL '0.2' SECOND
) WITH ('connector' = 'kafka', 'topic' = 'auction', 'format' = 'avro');

CREATE TABLE bid (
  auction   BIGINT NOT NULL,
  bidder    BIGINT NOT NULL,
  price     BIGINT NOT NULL,
  channel   VARCHAR NOT NULL,
  url       VARCHAR NOT NULL,
  date_time TIMESTAMP(3) NOT NULL,
  extra     VARCHAR NOT NULL,
  WATERMARK FOR date_time AS date_time - INTERVAL '0.2' SECOND
) WITH ('connector' = 'kafka', 'topic' = 'bid', 'format' = 'avro');

CREATE TABLE side_input (
  id    BIGINT PRIMARY KEY,
  label VARCHAR NOT NULL
);
