package io.bullpen.faults.simulation;

import java.util.ArrayList;
import java.util.List;

/** Creates the families of queries whose state a {@link ReleaseFixture} holds. Their names begin with {@code prefix}. */
record ReleaseQueries(ReleaseRecorder recorder, String table, String prefix) {
    private static final List<String> NUMERIC_COLUMNS = List.of("small", "big", "ratio", "price", "wide");
    private static final List<String> ARGUMENTS =
            List.of("small", "big", "ratio", "price", "wide", "note", "flag", "seen");
    private static final List<String> FRAMES =
            List.of("ROWS 3", "ROWS 150", "ROWS UNBOUNDED", "RANGE INTERVAL '2' SECOND", "RANGE UNBOUNDED");
    private static final String TUMBLE = "TUMBLE(TABLE %s, DESCRIPTOR(ts), INTERVAL '7' SECOND, INTERVAL '2' SECOND)";
    private static final String HOP = "HOP(TABLE %s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '6' SECOND)";
    private static final String LONG_HOP = "HOP(TABLE %s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND)";
    private static final String CUMULATE =
            "CUMULATE(TABLE %s, DESCRIPTOR(ts), INTERVAL '3' SECOND, INTERVAL '90' SECOND)";
    private static final String TOTALS = "COUNT(*), SUM(small), MAX(price), FIRST_VALUE(big)";
    private static final String FRAME_TOTALS = "COUNT(*) OVER w, SUM(small) OVER w, MAX(price) OVER w";

    /** Every aggregate of every type, over every kind of frame. */
    void createFrames(String keys, String strategy) {
        createFrames(keys, strategy, FRAMES);
    }

    private void createFrames(String keys, String strategy, List<String> frames) {
        for (String column : ARGUMENTS) {
            for (String frame : frames) {
                List<String> calls = new ArrayList<>(listAggregates(column));
                calls.removeIf(call -> call.contains("DISTINCT") && frame.contains("UNBOUNDED"));
                createQuery(
                        String.join("_", frame, column, keys),
                        strategy,
                        formatFrame(String.join(" OVER w, ", calls) + " OVER w", "TRUE", keys, frame + " PRECEDING"));
            }
            createQuery(
                    "lag_" + column + "_" + keys,
                    strategy,
                    formatFrame(
                            "LAG(%1$s) OVER w, LAG(%1$s, 9) OVER w, ROW_NUMBER() OVER w".formatted(column),
                            "TRUE",
                            keys,
                            ""));
        }
    }

    void createSplittableFrames() {
        createFrames("name", "key", List.of("ROWS 20", "ROWS UNBOUNDED", "RANGE UNBOUNDED"));
    }

    /** With statistics, the planner routes these queries by the part of their keys that has an exchange. */
    void createCompoundKeys() {
        createQuery("frame_by_name_flag", "key", formatFrame(FRAME_TOTALS, "TRUE", "name, flag", ""));
        createQuery("hop_by_name_small", "key", formatWindow(TOTALS, "TRUE", "name, small", HOP));
    }

    /** The calls that prevent a key from being split by time. */
    void createSequentialFrames() {
        createQuery("ema", "key", formatFrame("EMA(price, 0.01) OVER w, EMA(ratio, 0.5) OVER w", "TRUE", "name", ""));
        for (String column : ARGUMENTS) {
            createQuery(
                    "distinct_" + column,
                    "key",
                    formatFrame("COUNT(DISTINCT " + column + ") OVER w", "TRUE", "name", ""));
        }
    }

    /** Every aggregate of every type, in every kind of window. */
    void createWindows(String keys, String strategy) {
        for (String column : ARGUMENTS) {
            for (String window : List.of(TUMBLE, HOP, CUMULATE)) {
                createQuery(
                        String.join("_", window.substring(0, window.indexOf('(')), column, keys),
                        strategy,
                        formatWindow(String.join(", ", listAggregates(column)), "TRUE", keys, window));
            }
        }
    }

    /** The aggregates that release 0.1.0 lacks, of every type, in every kind of window. */
    void createStatistics(String keys, String strategy) {
        for (String column : ARGUMENTS) {
            String calls =
                    "PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY %1$s), ARG_MIN(%1$s, small), ARG_MAX(big, %1$s)";
            if (NUMERIC_COLUMNS.contains(column)) {
                calls += ", MEDIAN(%1$s), CORR(%1$s, small)";
            }
            List<String> windows = List.of(TUMBLE, HOP, LONG_HOP, CUMULATE);
            for (int index = 0; index < windows.size(); index++) {
                createQuery(
                        String.join("_", "statistics_" + index, column, keys),
                        strategy,
                        formatWindow(calls.formatted(column), "TRUE", keys, windows.get(index)));
            }
        }
    }

    /** Sessions, filled windows and top rows, with values of every type. The rare keys have gaps. */
    void createKeyedWindows() {
        String keys = "name, flag";
        String session = "SESSION(TABLE %s PARTITION BY (name, flag), DESCRIPTOR(ts), INTERVAL '1' SECOND)";
        String filled = "TUMBLE(TABLE %s, DESCRIPTOR(ts), INTERVAL '1' SECOND, GAP_FILL => INTERVAL '3' SECOND)";
        for (String column : ARGUMENTS) {
            String calls = String.join(", ", listAggregates(column))
                    + ", PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY %s)".formatted(column);
            createQuery("session_" + column, "auto", formatWindow(calls, "TRUE", keys, session));
            createQuery(
                    "filled_" + column,
                    "auto",
                    formatWindow("COUNT(*), LOCF(LAST_VALUE(%s))".formatted(column), "small > 40", keys, filled));
            for (String window : List.of(TUMBLE, HOP, CUMULATE)) {
                createQuery(
                        String.join("_", "top", window.substring(0, window.indexOf('(')), column),
                        "auto",
                        formatTopRows(column, window));
            }
        }
        createQuery(
                "session_frame",
                "auto",
                formatFrame(
                        FRAME_TOTALS, "TRUE", keys + ", SESSION(ts, INTERVAL '1' SECOND)", "ROWS UNBOUNDED PRECEDING"));
    }

    /** A frame and a window for keys of every type, and for compound, computed and absent keys. */
    void createKeyTypes() {
        List<String> allKeys = new ArrayList<>(ARGUMENTS);
        allKeys.addAll(List.of("", "name, venue", "flag, wide, note", "MOD(small, 3)", "UPPER(venue), small > 50"));
        for (String keys : allKeys) {
            createQuery("frame_by_" + keys, "auto", formatFrame(FRAME_TOTALS, "TRUE", keys, "ROWS 20 PRECEDING"));
            createQuery("hop_by_" + keys, "auto", formatWindow(TOTALS, "TRUE", keys, HOP));
            createQuery("cumulate_by_" + keys, "two-phase", formatWindow(TOTALS, "TRUE", keys, CUMULATE));
        }
    }

    /** Frames and windows with the same key and different filters. The last two filters fail for some rows. */
    void createFilters() {
        List<String> filters = List.of(
                "small > 10",
                "small > 40",
                "small BETWEEN 0 AND 60",
                "price < 250.5",
                "ratio > 0e0",
                "flag",
                "flag IS NOT TRUE",
                "venue = 'v1'",
                "venue = 'v2'",
                "venue IN ('v0', 'v3')",
                "venue <> 'v1' AND small > 10",
                "small <= 5 OR big >= 1000",
                "note LIKE '%x%'",
                "wide IS NULL",
                "name = 'hot'",
                "name IN ('k1', 'k2')",
                "name IN ('k2', 'hot') AND small > 10",
                "name = 'k3' AND big > 0",
                "name IN ('k4', 'hot') AND big > 0",
                "100 / MOD(small, 5) > 30",
                "name = 'hot' AND CAST(note AS INT) > 5");
        for (int index = 0; index < filters.size(); index++) {
            String filter = filters.get(index);
            String name = "filter_" + index;
            createQuery(
                    name + "_rows",
                    "key",
                    formatFrame("AVG(price) OVER w", filter, "name", "ROWS " + (5 + index) + " PRECEDING"));
            createQuery(
                    name + "_frame",
                    "auto",
                    formatFrame(FRAME_TOTALS, filter, "name", FRAMES.get(index % FRAMES.size()) + " PRECEDING"));
            createQuery(name + "_hop", index % 2 == 0 ? "key" : "two-phase", formatWindow(TOTALS, filter, "name", HOP));
            createQuery(
                    name + "_bars",
                    "auto",
                    formatWindow("FIRST_VALUE(price), LAST_VALUE(price), MIN(price)", filter, "name", TUMBLE));
        }
    }

    /** Joins with the reference table {@code names}, rankings, stacked operators and all scalar functions. */
    void createCompositions() {
        String bars = "(SELECT name, window_start, window_end, window_time, SUM(small) AS total FROM "
                + HOP.formatted(table) + " GROUP BY name, window_start, window_end, window_time)";
        createQuery(
                "sector_vwap",
                "auto",
                formatWindow(
                        "SUM(price * small) / SUM(small)", "small > 0", "sector", HOP + " JOIN names USING (name)"));
        createQuery(
                "sector_totals", "auto", formatWindow(TOTALS, "TRUE", "sector", HOP + " LEFT JOIN names USING (name)"));
        createQuery(
                "sector_venue",
                "auto",
                formatWindow(
                        "SUM(small * lot)", "venue = 'v1'", "sector, venue", CUMULATE + " JOIN names USING (name)"));
        createQuery(
                "sector_frame",
                "auto",
                "SELECT sector, SUM(lot) OVER (PARTITION BY sector ORDER BY ts) FROM " + table
                        + " LEFT JOIN names USING (name)");
        createQuery(
                "joined_frame",
                "auto",
                "SELECT sector, SUM(small) OVER (PARTITION BY name ORDER BY ts ROWS 9 PRECEDING) FROM " + table
                        + " JOIN names USING (name)");
        createQuery(
                "ranking",
                "auto",
                "SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY total DESC) AS rank FROM "
                        + bars + ") WHERE rank <= 3");
        createQuery(
                "frame_of_windows",
                "auto",
                "SELECT name, STDDEV(total) OVER (PARTITION BY name ORDER BY window_time ROWS 4 PRECEDING) FROM "
                        + bars);
        createQuery(
                "window_of_windows",
                "auto",
                "WITH bars AS (SELECT window_time AS ts, total FROM " + bars + ") SELECT window_end, SUM(total) FROM "
                        + CUMULATE.formatted("bars") + " GROUP BY window_start, window_end");
        String changes =
                "WITH changes AS (SELECT venue, ts, small - LAG(small) OVER (PARTITION BY name ORDER BY ts) AS change FROM "
                        + table + ") ";
        createQuery(
                "window_of_frames",
                "auto",
                changes + "SELECT venue, SUM(change) FROM " + HOP.formatted("changes")
                        + " GROUP BY venue, window_start, window_end");
        createQuery(
                "frame_of_frames",
                "auto",
                changes
                        + "SELECT venue, SUM(change) OVER (PARTITION BY venue ORDER BY ts ROWS 30 PRECEDING) AS total FROM changes QUALIFY change > 0");
        createQuery("failing_argument", "auto", formatWindow("SUM(100 / MOD(small, 7))", "TRUE", "name", HOP));
        createQuery("scalars", "auto", formatWindow("""
                SUM(ABS(-small) + SIGN(big) - LEAST(small, 7) * GREATEST(small, 9)), SUM(FLOOR(price) + CEIL(price) + ROUND(price, 1)),
                SUM(SQRT(price) + EXP(small / 50) + LN(price) + LOG10(price) + POWER(price, 2)), SUM(wide * 0.000005), AVG(price) * 1.005,
                MAX(UPPER(note) || LOWER(TRIM(REPLACE(SUBSTRING(note FROM 2), 'x', ' ')))), SUM(CHAR_LENGTH(note) + POSITION('x' IN note)),
                SUM(EXTRACT(YEAR FROM seen)), MIN(DATE_TRUNC('day', seen) + INTERVAL '1' HOUR), SUM(TIMESTAMPDIFF(DAY, seen, ts)),
                SUM(CASE WHEN NOT flag AND seen > TIMESTAMP '1990-01-01 00:00:00' THEN COALESCE(small, 3) END)""", "TRUE", "name", HOP));
        recorder.execute("CREATE QUERY %s_avro WITH ('format' = 'avro', 'partitions' = '4') AS %s"
                .formatted(prefix, formatRunningTotals()));
    }

    String formatRunningTotals() {
        return formatFrame(FRAME_TOTALS, "TRUE", "name", "ROWS UNBOUNDED PRECEDING");
    }

    String formatSlidingTotals() {
        return formatWindow(TOTALS, "TRUE", "name", HOP);
    }

    private static List<String> listAggregates(String column) {
        List<String> calls = new ArrayList<>(List.of(
                "COUNT(*)",
                "COUNT(x)",
                "COUNT(DISTINCT x)",
                "MIN(x)",
                "MAX(x)",
                "FIRST_VALUE(x)",
                "LAST_VALUE(x)",
                "MAX(x) FILTER (WHERE small > 30)"));
        if (NUMERIC_COLUMNS.contains(column)) {
            calls.addAll(List.of("SUM(x)", "AVG(x)", "VAR_POP(x)", "STDDEV_SAMP(x)"));
        }
        return calls.stream().map(call -> call.replace("x", column)).toList();
    }

    private String formatFrame(String calls, String filter, String keys, String frame) {
        return "SELECT ts, %s FROM %s%s WINDOW w AS (%s ORDER BY ts %s)"
                .formatted(calls, table, formatFilter(filter), keys.isEmpty() ? "" : "PARTITION BY " + keys, frame);
    }

    private String formatWindow(String calls, String filter, String keys, String window) {
        return "SELECT %1$s window_end, %2$s FROM %3$s%4$s GROUP BY %1$s window_start, window_end"
                .formatted(keys.isEmpty() ? "" : keys + ",", calls, window.formatted(table), formatFilter(filter));
    }

    private String formatTopRows(String column, String window) {
        return """
                SELECT name, window_end, ts, note, wide, %1$s AS sorted,
                  ROW_NUMBER() OVER (PARTITION BY name, window_start, window_end ORDER BY %1$s DESC, small) AS rank
                FROM %2$s QUALIFY rank <= 3""".formatted(column, window.formatted(table));
    }

    private static String formatFilter(String filter) {
        return filter.equals("TRUE") ? "" : " WHERE " + filter;
    }

    private void createQuery(String description, String strategy, String select) {
        String name = String.join("_", prefix, description, strategy).replaceAll("[\\W_]+", "_");
        recorder.execute("CREATE QUERY %s WITH ('partitioning' = '%s') AS %s".formatted(name, strategy, select));
    }
}
