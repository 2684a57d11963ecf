CREATE TABLE readings (
  device_id    BIGINT NOT NULL,
  site_id      INT NOT NULL,
  channel      INT NOT NULL,
  reading_time TIMESTAMP(3) NOT NULL,
  temperature  DOUBLE,
  humidity     DOUBLE,
  vibration    DOUBLE,
  battery      INT,
  status       VARCHAR,
  calibrated   BOOLEAN NOT NULL,
  WATERMARK FOR reading_time AS reading_time - INTERVAL '0.2' SECOND
) WITH ('connector' = 'kafka', 'topic' = 'readings', 'format' = 'avro');

CREATE TABLE sites (
  site_id         INT PRIMARY KEY,
  region          VARCHAR NOT NULL,
  max_temperature DOUBLE NOT NULL
);
