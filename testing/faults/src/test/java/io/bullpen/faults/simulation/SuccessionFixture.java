package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;

/**
 * Replaces and resumes the query {@code actual}. Each result of its branches names the source rows that it covers, so
 * the output can be checked against the source alone, without the cuts in the catalog.
 */
abstract class SuccessionFixture extends ClusterFixture {
    static final String UNLIMITED = "'max-state' = 'unlimited', 'max-output-rate' = 'unlimited'";
    static final String RESUME = "ALTER QUERY actual RESUME WITH (" + UNLIMITED + ")";
    static final String ROWS =
            "SELECT name, event_time AS first_time, event_time AS last_time, event_time AS result_time FROM events";

    @BeforeEach
    void startCluster() {
        startClusterWithoutQuery("off");
    }

    static String formatBars(int seconds) {
        return """
                SELECT name, MIN(event_time) AS first_time, MAX(event_time) AS last_time, window_time AS result_time
                FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND)
                GROUP BY name, window_start, window_end, window_time""".formatted(seconds);
    }

    /** Returns a join that has one result for each row of {@code left}. */
    static String formatJoin(String left, String right, int delaySeconds) {
        return """
                SELECT l.name, l.first_time, l.last_time FROM (%s) l ASOF LEFT JOIN (%s) r
                ON l.name = r.name AND l.result_time + INTERVAL '%d' SECOND >= r.result_time""".formatted(left, right, delaySeconds);
    }

    /** Returns the union of {@code inputs}, whose indexes are in the column {@code branch}. */
    static String formatUnion(String... inputs) {
        List<String> branches = new ArrayList<>();
        for (String input : inputs) {
            branches.add(
                    "SELECT %d AS branch, name, first_time, last_time FROM (%s)".formatted(branches.size(), input));
        }
        return String.join(" UNION ALL ", branches);
    }

    void replaceQuery(String sql) {
        executeWithRetries("CREATE OR REPLACE QUERY actual WITH (%s) AS %s".formatted(UNLIMITED, sql));
    }

    void resetQuery(String sql) {
        executeWithRetries(
                "CREATE OR REPLACE QUERY actual WITH ('state' = 'empty', %s) AS %s".formatted(UNLIMITED, sql));
    }

    void lowerLimits() {
        executeWithRetries("CREATE OR REPLACE QUERY actual WITH ('max-state' = '1 B', 'max-output-rate' = '1') AS "
                + getProgress("actual").entry().sql());
    }

    void suspendQuery() {
        lowerLimits();
        runFeedUntilSuspended();
    }

    void failQuery() {
        log.setWritable("bullpen.results.actual", false);
        runFeedUntilSuspended();
        log.setWritable("bullpen.results.actual", true);
    }

    void runFeedUntilSuspended() {
        for (int round = 0; round < 600 && !isSuspended(); round++) {
            runFeed(100);
        }
        assertThat(isSuspended()).isTrue();
    }

    boolean isSuspended() {
        return getProgress("actual").entry().suspension() != null;
    }

    /** Runs the feed until the clock is in the given second of a minute. */
    void runFeedUntilSecond(int second) {
        while (simulator.getEpochMillis() / 1000 % 60 != second) {
            runFeed(100);
        }
    }

    /** Repeats {@code statement} without further input, as a session does while the query is in use. */
    void executeWithRetries(String statement) {
        for (int attempt = 0; attempt < 60; attempt++) {
            Throwable failure = catchThrowable(() -> execute(statement));
            if (failure == null) {
                return;
            }
            if (!failure.toString().contains("is still storing its results")) {
                throw new IllegalStateException(failure);
            }
            simulator.runFor(500);
        }
        execute(statement);
    }

    /** Requires that the results of each branch cover each source row once and in order, up to a few seconds from now. */
    void assertEachRowHasOneResult(int branchCount) {
        runFeed(25_000);
        long requiredMillis = simulator.getEpochMillis();
        runFeed(25_000);
        List<String> results = readValues("bullpen.results.actual");
        for (String name : List.of("k0", "k1")) {
            List<Long> sourceTimes = readValues("events").stream()
                    .filter(row -> getField(row, "name").equals(name))
                    .map(row -> Long.valueOf(getField(row, "event_time")))
                    .toList();
            for (int branch = 0; branch < branchCount; branch++) {
                int nextIndex = 0;
                for (String row : results) {
                    if (getField(row, "name").equals(name) && Integer.parseInt(getField(row, "branch")) == branch) {
                        assertThat(sourceTimes.indexOf(getMillis(row, "first_time")))
                                .as(
                                        "the index of the first source row of %s, with the versions %s",
                                        row, formatVersions())
                                .isEqualTo(nextIndex);
                        nextIndex = sourceTimes.indexOf(getMillis(row, "last_time")) + 1;
                    }
                }
                assertThat(sourceTimes.subList(nextIndex, sourceTimes.size()))
                        .as("the rows without a result in branch %d, with the versions %s", branch, formatVersions())
                        .allMatch(timeMillis -> timeMillis >= requiredMillis);
            }
        }
        assertOutputEqualsReference();
    }

    List<String> readValues(String topic) {
        return readRecords(topic, record -> record.getValue().decodeUtf8());
    }

    static String getField(String row, String name) {
        Matcher field = Pattern.compile("\"" + name + "\":\"?([^\",}]*)").matcher(row);
        assertThat(field.find()).as("%s has the field %s", row, name).isTrue();
        return field.group(1);
    }

    private static long getMillis(String row, String name) {
        return Instant.parse(getField(row, name)).toEpochMilli();
    }

    private List<String> formatVersions() {
        return getCatalog().queries().values().stream()
                .map(entry -> "\n" + entry.query().id() + ": start "
                        + entry.query().startNanos() + ", output from " + entry.outputStartNanos() + " to "
                        + entry.endNanos() + ", " + entry.limits() + ", suspension: " + entry.suspension())
                .toList();
    }
}
