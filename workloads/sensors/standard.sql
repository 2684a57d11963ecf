CREATE QUERY empty_battery AS
SELECT device_id, reading_time, battery
FROM readings
WHERE battery < 1 AND calibrated;

CREATE QUERY missing_values AS
SELECT device_id, reading_time, status
FROM readings
WHERE temperature IS NULL AND humidity IS NULL AND vibration IS NULL;

CREATE QUERY dew_point AS
SELECT device_id, reading_time, temperature - (100 - humidity) / 5 AS dew_point
FROM readings
WHERE site_id IN (17, 42, 99);

CREATE QUERY shock_level AS
SELECT device_id, reading_time, 20 * LOG10(vibration) AS decibels
FROM readings
WHERE vibration > 250;

CREATE QUERY overheating AS
SELECT r.device_id, r.reading_time, s.region, r.temperature - s.max_temperature AS excess
FROM readings r
JOIN sites s ON r.site_id = s.site_id
WHERE r.temperature > s.max_temperature;

CREATE QUERY temperature_jump AS
SELECT device_id, reading_time, temperature
FROM readings
QUALIFY ABS(temperature - LAG(temperature) OVER (PARTITION BY device_id ORDER BY reading_time)) > 108;

CREATE QUERY warm_device AS
SELECT device_id, reading_time, AVG(temperature) OVER w AS mean_temperature
FROM readings
WINDOW w AS (PARTITION BY device_id ORDER BY reading_time ROWS 11 PRECEDING)
QUALIFY AVG(temperature) OVER w > 65 AND COUNT(temperature) OVER w >= 8;

CREATE QUERY vibration_outlier AS
SELECT site_id, reading_time, vibration
FROM readings
WINDOW w AS (PARTITION BY site_id ORDER BY reading_time ROWS 499 PRECEDING)
QUALIFY vibration > AVG(vibration) OVER w + 8 * STDDEV(vibration) OVER w;

CREATE QUERY vibration_peak AS
SELECT site_id, channel, reading_time, vibration
FROM readings
WHERE calibrated
WINDOW w AS (PARTITION BY site_id, channel ORDER BY reading_time RANGE INTERVAL '2' SECOND PRECEDING)
QUALIFY vibration = MAX(vibration) OVER w AND vibration > 100;

CREATE QUERY smoothed_humidity AS
SELECT device_id, reading_time,
  EMA(humidity, 0.05) OVER (PARTITION BY device_id ORDER BY reading_time) AS smoothed
FROM readings
WHERE device_id BETWEEN 1000000500 AND 1000000600;

CREATE QUERY steady_temperature AS
SELECT device_id, reading_time, MIN(temperature) OVER w AS low, MAX(temperature) OVER w AS high
FROM readings
WHERE channel < 4
WINDOW w AS (PARTITION BY device_id ORDER BY reading_time ROWS 5 PRECEDING)
QUALIFY MAX(temperature) OVER w - MIN(temperature) OVER w < 20 AND COUNT(*) OVER w = 6;

CREATE QUERY repeated_faults AS
SELECT device_id, reading_time, COUNT(*) OVER w AS fault_count
FROM readings
WHERE status IN ('status_5', 'status_6')
WINDOW w AS (PARTITION BY device_id ORDER BY reading_time RANGE INTERVAL '10' SECOND PRECEDING)
QUALIFY COUNT(*) OVER w >= 5;

CREATE QUERY accumulated_wear AS
SELECT device_id, reading_time, SUM(vibration * vibration) OVER w AS wear
FROM readings
WHERE channel = 7
WINDOW w AS (PARTITION BY device_id ORDER BY reading_time ROWS UNBOUNDED PRECEDING)
QUALIFY MOD(COUNT(*) OVER w, 100) = 0;

CREATE QUERY device_summary AS
SELECT device_id, window_end, AVG(temperature) AS mean, MIN(temperature) AS low, MAX(temperature) AS high
FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '10' SECOND)
GROUP BY device_id, window_start, window_end;

CREATE QUERY device_last_state AS
SELECT device_id, window_end, LAST_VALUE(status) AS status, LAST_VALUE(battery) AS battery
FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '30' SECOND)
GROUP BY device_id, window_start, window_end;

CREATE QUERY frequent_senders AS
SELECT device_id, window_end, COUNT(*) AS reading_count
FROM HOP(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND)
GROUP BY device_id, window_start, window_end
HAVING COUNT(*) > 200;

CREATE QUERY site_climate AS
SELECT site_id, window_end, AVG(temperature) AS temperature, AVG(humidity) AS humidity
FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '1' SECOND)
GROUP BY site_id, window_start, window_end;

CREATE QUERY site_variance AS
SELECT site_id, window_end, STDDEV_POP(temperature) AS deviation, VAR_SAMP(humidity) AS humidity_variance
FROM HOP(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '5' SECOND, INTERVAL '60' SECOND)
WHERE calibrated
GROUP BY site_id, window_start, window_end;

CREATE QUERY channel_rms AS
SELECT site_id, channel, window_end, SQRT(AVG(vibration * vibration)) AS rms
FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '2' SECOND)
GROUP BY site_id, channel, window_start, window_end;

CREATE QUERY channel_completeness AS
SELECT channel, window_end, CAST(COUNT(humidity) AS DOUBLE) / COUNT(*) AS humidity_share,
  COUNT(*) FILTER (WHERE temperature IS NULL) AS missing_temperatures
FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '1' SECOND)
GROUP BY channel, window_start, window_end;

CREATE QUERY active_devices AS
SELECT channel, window_end, COUNT(DISTINCT device_id) AS device_count
FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '5' SECOND)
WHERE battery < 20
GROUP BY channel, window_start, window_end;

CREATE QUERY temperature_histogram AS
SELECT CAST(FLOOR(temperature / 5) AS INT) AS bucket, window_end, COUNT(*) AS reading_count
FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '5' SECOND)
GROUP BY CAST(FLOOR(temperature / 5) AS INT), window_start, window_end;

CREATE QUERY status_totals AS
SELECT status, calibrated, window_end, COUNT(*) AS reading_count, AVG(battery) AS battery
FROM CUMULATE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '5' SECOND, INTERVAL '300' SECOND)
GROUP BY status, calibrated, window_start, window_end;

CREATE QUERY fleet_summary AS
SELECT window_end, COUNT(*) AS reading_count, MAX(vibration) AS peak,
  SUM(GREATEST(COALESCE(temperature, 18) - 18, 0)) AS cooling_degrees
FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '1' SECOND)
GROUP BY window_start, window_end;

CREATE QUERY region_climate AS
SELECT s.region, r.window_end, AVG(r.temperature) AS temperature, MAX(r.humidity) AS humidity
FROM HOP(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '1' SECOND, INTERVAL '15' SECOND) r
JOIN sites s ON r.site_id = s.site_id
GROUP BY s.region, r.window_start, r.window_end;

CREATE QUERY region_alarms AS
SELECT s.region, r.window_end, COUNT(*) FILTER (WHERE r.temperature > s.max_temperature) AS alarm_count
FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '5' SECOND) r
LEFT JOIN sites s ON r.site_id = s.site_id
GROUP BY s.region, r.window_start, r.window_end;

CREATE QUERY unregistered_sites AS
SELECT r.site_id, r.window_end, COUNT(*) AS reading_count
FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '10' SECOND) r
LEFT JOIN sites s ON r.site_id = s.site_id
WHERE s.region IS NULL
GROUP BY r.site_id, r.window_start, r.window_end;

CREATE QUERY top_vibration AS
SELECT device_id, window_end, peak
FROM (SELECT device_id, window_start, window_end, MAX(vibration) AS peak
  FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '5' SECOND)
  GROUP BY device_id, window_start, window_end)
QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY peak DESC) <= 20;

CREATE QUERY site_trend AS
SELECT site_id, window_time, mean - LAG(mean, 3) OVER (PARTITION BY site_id ORDER BY window_time) AS trend
FROM (SELECT site_id, window_time, AVG(temperature) AS mean
  FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '1' SECOND)
  GROUP BY site_id, window_start, window_end, window_time);

CREATE QUERY battery_drain AS
SELECT device_id, window_end, FIRST_VALUE(battery) - LAST_VALUE(battery) AS drain
FROM TUMBLE(TABLE readings, DESCRIPTOR(reading_time), INTERVAL '15' SECOND)
WHERE channel = 0
GROUP BY device_id, window_start, window_end
HAVING FIRST_VALUE(battery) - LAST_VALUE(battery) > 70;
