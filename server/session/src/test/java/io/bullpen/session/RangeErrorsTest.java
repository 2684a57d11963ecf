package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.QueryException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Symbols A and B have a row in each second except 14 to 16, and A's quantity is 0 at 10. C begins at 20, and NULL at 21. */
class RangeErrorsTest extends SessionFixture {
    private static final Instant ORIGIN = Instant.parse("2027-01-07T00:00:00Z");
    private static final String FRAME = "SELECT symbol, ts AS t, SUM(100 / quantity) OVER (%s) AS v FROM orders";
    private static final String NESTED_FRAMES =
            "SELECT symbol, t, SUM(v) OVER (PARTITION BY symbol ORDER BY t ROWS 1 PRECEDING) AS v FROM (%s)"
                    .formatted(FRAME.formatted("PARTITION BY symbol ORDER BY ts ROWS 1 PRECEDING"));
    private static final String BARS = """
            SELECT symbol, window_start AS t, window_time, SUM(100 / quantity) AS v
            FROM TUMBLE(TABLE orders, DESCRIPTOR(ts), INTERVAL '2' SECOND) GROUP BY symbol, window_start, window_end, window_time""";

    @BeforeEach
    void createOrders() throws InterruptedException {
        topics.ensureTopic("orders", 1);
        execute("""
                CREATE TABLE orders (symbol VARCHAR, quantity INT, ts TIMESTAMP(3) NOT NULL, WATERMARK FOR ts AS ts)
                WITH ('connector' = 'kafka', 'topic' = 'orders', 'format' = 'json')""");
        for (int second = 0; second < 40; second++) {
            if (second < 14 || (second > 16 && second < 23) || second > 30) {
                appendOrder("\"A\"", second == 10 ? 0 : second + 2, second);
                appendOrder("\"B\"", second + 3, second);
            }
            if (second == 20 || second == 21) {
                appendOrder(second == 20 ? "\"C\"" : "null", 5, second);
            }
        }
    }

    static Stream<Arguments> listQueries() {
        String rows = FRAME.formatted("PARTITION BY symbol ORDER BY ts ROWS 1 PRECEDING");
        return Stream.of(
                Arguments.of(rows, List.of(10, 11)),
                Arguments.of(rows + " WHERE 100 / quantity > 0", List.of(10, 11)),
                Arguments.of(FRAME.formatted("ORDER BY ts ROWS 2 PRECEDING"), List.of(10, 11)),
                Arguments.of(
                        FRAME.formatted("PARTITION BY symbol ORDER BY ts RANGE INTERVAL '5' SECOND PRECEDING"),
                        List.of(10, 11, 12, 13)),
                Arguments.of(
                        FRAME.formatted("PARTITION BY symbol, SESSION(ts, INTERVAL '2' SECOND) ORDER BY ts"),
                        List.of(10, 11, 12, 13)),
                Arguments.of(FRAME.formatted("PARTITION BY symbol, SECOND(ts) < 12 ORDER BY ts"), List.of(10, 11)),
                Arguments.of(
                        FRAME.formatted("PARTITION BY symbol ORDER BY ts"),
                        List.of(10, 11, 12, 13, 17, 18, 19, 20, 21, 22)),
                Arguments.of(BARS, List.of(10)),
                Arguments.of(
                        "SELECT symbol, t, SUM(v) OVER (PARTITION BY symbol ORDER BY window_time ROWS 1 PRECEDING) AS v FROM ("
                                + BARS + ")",
                        List.of(10, 12)),
                Arguments.of(NESTED_FRAMES, List.of(10, 11, 12)),
                Arguments.of(NESTED_FRAMES + " WHERE symbol < 'C'", List.of(10, 11, 12)),
                Arguments.of("""
                        SELECT symbol, window_end AS t, SUM(100 / quantity) AS v
                        FROM SESSION(TABLE orders PARTITION BY symbol, DESCRIPTOR(ts), INTERVAL '1' SECOND)
                        GROUP BY symbol, window_start, window_end""", List.of(11)),
                Arguments.of("""
                        SELECT l.symbol, l.ts AS t, r.quantity AS v FROM orders l
                        ASOF LEFT JOIN (SELECT * FROM orders WHERE 100 / quantity > 0) r ON l.symbol = r.symbol AND l.ts > r.ts""", List.of(11)));
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void failsOnlyIfASelectedResultUsesTheRow(String sql, List<Integer> expectedSeconds) throws InterruptedException {
        List<Integer> failedSeconds = new ArrayList<>();
        for (int second = 9; second <= 24; second++) {
            String range = "SELECT * FROM (%s) WHERE t = '%s'".formatted(sql, ORIGIN.plusSeconds(second));
            try {
                assertUnaffected(range);
            } catch (QueryException e) {
                assertThat(e).hasMessageContaining("division by zero");
                failedSeconds.add(second);
            }
            if (!sql.contains("OVER (ORDER BY")) {
                assertUnaffected(range + " AND symbol = 'B'");
            }
        }
        assertThat(failedSeconds).isEqualTo(expectedSeconds);
    }

    @Test
    void ignoresAnUnusedErrorBelowNestedFramesWithANewKey() throws InterruptedException {
        assertUnaffected("SELECT * FROM (" + NESTED_FRAMES + ") WHERE t = '2027-01-07 00:00:20'");
    }

    @Test
    void failsForAnErrorBelowNestedFramesInAKeyThatSeemsNew() {
        appendOrder("\"D\"", 0, 40);
        appendOrder("\"D\"", 5, 50);
        appendOrder("\"A\"", 5, 50);
        appendOrder("\"A\"", 5, 51);

        assertThatThrownBy(() -> queryRows("SELECT * FROM (" + NESTED_FRAMES + ") WHERE t = '2027-01-07 00:00:50'"))
                .hasMessageContaining("division by zero");
    }

    @ParameterizedTest
    @ValueSource(ints = {1001, 50_000})
    void ignoresAnUnusedErrorIfManyKeysAreNew(int keyCount) throws InterruptedException {
        for (int index = 0; index < keyCount; index++) {
            appendOrder("\"N%d\"".formatted(index), 5, 40);
        }
        appendOrder("\"A\"", 5, 41);

        assertUnaffected("SELECT * FROM (%s) WHERE t = '2027-01-07 00:00:40'"
                .formatted(FRAME.formatted("PARTITION BY symbol ORDER BY ts ROWS 1 PRECEDING")));
    }

    /** The failing row has the key (A, TRUE), and the new keys are (A, FALSE) and (D, TRUE). */
    @Test
    void ignoresAnUnusedErrorWhoseKeyCombinesTheColumnsOfNewKeys() throws InterruptedException {
        appendOrder("\"A\"", 500, 40);
        appendOrder("\"D\"", 5, 40);
        appendOrder("\"A\"", 5, 41);

        assertUnaffected("SELECT * FROM (%s) WHERE t = '2027-01-07 00:00:40'"
                .formatted(FRAME.formatted("PARTITION BY symbol, quantity < 100 ORDER BY ts ROWS 1 PRECEDING")));
    }

    @Test
    void previewsAKeyWithoutErrors() throws InterruptedException {
        appendOrder("\"A\"", 0, 39);
        String preview = "SELECT * FROM (" + BARS + ") WHERE symbol = '%s' LIMIT 100";

        assertThat(queryRows(preview.formatted("B"))).isNotEmpty();
        assertThatThrownBy(() -> queryRows(preview.formatted("A"))).hasMessageContaining("division by zero");
    }

    @Test
    void evaluatesAKeyOnlyAfterItsGuard() throws InterruptedException {
        assertThat(queryRows("""
                SELECT n FROM (SELECT ts, k, COUNT(*) OVER (PARTITION BY k ORDER BY ts) AS n
                  FROM (SELECT ts, quantity, 100 / quantity AS k FROM orders) WHERE quantity <> 0)
                WHERE k = 50 AND ts < '2027-01-07 00:00:20'""")).containsExactly("1");
    }

    /** Compares the results of {@code sql} with those in which the failing row has a value. */
    private void assertUnaffected(String sql) throws InterruptedException {
        List<String> expected = queryRows(sql.replace("/ quantity", "/ GREATEST(quantity, 1)"));
        assertThat(queryRows(sql).stream().sorted().toList())
                .as(sql)
                .isEqualTo(expected.stream().sorted().toList());
    }

    private void appendOrder(String symbolJson, int quantity, int second) {
        appendValue(
                "orders",
                0,
                "{\"symbol\":%s,\"quantity\":%d,\"ts\":%d}"
                        .formatted(
                                symbolJson, quantity, ORIGIN.plusSeconds(second).toEpochMilli()));
    }
}
