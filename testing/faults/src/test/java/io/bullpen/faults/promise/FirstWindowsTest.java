package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.CatchUpFixture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the windows of a query that starts within the feed with those of {@code complete}, which has every row. */
class FirstWindowsTest extends CatchUpFixture {
    private static final String COUNTS = """
            SELECT window_start, COUNT(*) AS row_count FROM TUMBLE(TABLE input_rows, DESCRIPTOR(event_time), INTERVAL '1' SECOND)
            GROUP BY window_start, window_end""";
    private static final String RANKS = """
            SELECT window_start, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY name) AS row_index
            FROM TUMBLE(TABLE input_rows, DESCRIPTOR(event_time), INTERVAL '1' SECOND) QUALIFY row_index <= 1000""";

    /** The rows below the windows, and the number of windows from the start on that can lack one of them. */
    enum Input {
        LATER_MATCHES(
                "SELECT r.name, r.event_time FROM events l JOIN events r ON l.name = r.name"
                        + " AND r.event_time BETWEEN l.event_time AND l.event_time + INTERVAL '2' SECOND",
                2),
        EARLIER_MATCHES(
                "SELECT l.name, l.event_time FROM events l JOIN events r ON l.name = r.name"
                        + " AND r.event_time BETWEEN l.event_time - INTERVAL '2' SECOND AND l.event_time",
                2),
        OVERLAPPING_WINDOWS(
                "SELECT name, window_time AS event_time FROM HOP(TABLE events, DESCRIPTOR(event_time),"
                        + " INTERVAL '0.25' SECOND, INTERVAL '2' SECOND) GROUP BY name, window_start, window_end, window_time",
                2),
        UNALIGNED_WINDOWS(
                "SELECT name, window_time AS event_time FROM TUMBLE(TABLE events, DESCRIPTOR(event_time),"
                        + " INTERVAL '0.3' SECOND) GROUP BY name, window_start, window_end, window_time",
                1),
        ALIGNED_WINDOWS(
                "SELECT name, window_time AS event_time FROM TUMBLE(TABLE events, DESCRIPTOR(event_time),"
                        + " INTERVAL '0.5' SECOND) GROUP BY name, window_start, window_end, window_time",
                0),
        DELAYED_RIGHT_INPUT(
                "SELECT l.name, l.event_time FROM events l ASOF LEFT JOIN (SELECT a.* FROM events a LEFT JOIN events b"
                        + " ON a.name = UPPER(b.name) AND b.event_time BETWEEN a.event_time AND a.event_time + INTERVAL '2' SECOND) r"
                        + " ON l.name = r.name AND l.event_time >= r.event_time TOLERANCE INTERVAL '1' SECOND",
                0);

        final String sql;
        final int omittedCount;

        Input(String sql, int omittedCount) {
            this.sql = sql;
            this.omittedCount = omittedCount;
        }
    }

    static Stream<Arguments> listQueries() {
        return Stream.of(Input.values())
                .flatMap(input -> Stream.of(COUNTS, RANKS).map(sql -> Arguments.of(input, sql)));
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void omitsExactlyTheWindowsThatCanLackARow(Input input, String sql) {
        startCompleteQuery(input, sql);
        execute("CREATE QUERY later WITH ('start' = '2027-01-08 00:00:05') AS " + sql);
        runFeed(14_000);

        assertOutputEqualsReference();
        String firstRow = "{\"window_start\":\"2027-01-08T00:00:0" + (5 + input.omittedCount);
        assertThat(readResults("later"))
                .isNotEmpty()
                .isEqualTo(readResults("complete").stream()
                        .filter(row -> row.compareTo(firstRow) >= 0)
                        .toList());
    }

    @ParameterizedTest
    @EnumSource
    void omitsNoWindowAtAReplacementWithEmptyState(Input input) {
        startCompleteQuery(input, COUNTS);
        execute("CREATE QUERY replaced AS " + COUNTS);
        runFeed(4000);

        execute("CREATE OR REPLACE QUERY replaced WITH ('state' = 'empty') AS " + COUNTS);
        runFeed(12_000);

        assertOutputEqualsReference();
        assertThat(readResults("replaced")).isNotEmpty().isEqualTo(readResults("complete"));
    }

    private void startCompleteQuery(Input input, String sql) {
        startClusterWithoutQuery("off");
        execute("CREATE VIEW input_rows AS " + input.sql);
        execute("CREATE QUERY complete AS " + sql);
    }
}
