package io.bullpen.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.EvaluationError;
import io.bullpen.plan.table.Table;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the rules of "Several streams" in docs/semantics.md. The price of a row identifies it. */
class JoinSemanticsTest {
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final List<Table> TABLES = List.of(createTable("trades"), createTable("quotes"));

    /** Each row has a symbol, a price and a time in seconds. */
    private static final Map<String, List<EventRow>> ROWS = Map.of(
            "trades", parseRows("A 1 1, A 2 3, B 3 3, NULL 4 3, A 5 8"),
            "quotes", parseRows("A 10 2, A 20 3, A 30 3, NULL 40 3, B 50 5"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ASOF      | t.ts >= q.ts                                                       | 2 30, 5 30
            ASOF      | t.ts > q.ts                                                        | 2 10, 5 30
            ASOF      | t.ts > q.ts TOLERANCE INTERVAL '5' SECOND                          | 2 10, 5 30
            ASOF      | t.ts >= q.ts AND q.price < 30                                      | 2 20, 5 20
            ASOF LEFT | t.ts >= q.ts TOLERANCE INTERVAL '4.999' SECOND                     | 1 null, 2 30, 3 null, 4 null, 5 null
            ASOF LEFT | t.ts >= q.ts AND t.price > 2                                       | 1 null, 2 null, 3 null, 4 null, 5 30
            ASOF      | t.ts >= q.ts AND 1 = 1                                             | 2 30, 5 30
            LEFT ASOF | t.ts + INTERVAL '2' SECOND >= q.ts                                 | 1 30, 2 30, 3 50, 4 null, 5 30
            INNER     | q.ts BETWEEN t.ts - INTERVAL '1' SECOND AND t.ts + INTERVAL '2' SECOND | 1 10, 1 20, 1 30, 2 10, 2 20, 2 30, 3 50
            INNER     | q.ts > t.ts AND q.ts < t.ts + INTERVAL '2' SECOND                  | 1 10
            INNER     | q.price <> 20                                                      | 1 10, 1 30, 2 10, 2 30, 3 50, 5 10, 5 30
            INNER     | q.ts >= t.ts                                                       | 1 10, 1 20, 1 30, 2 20, 2 30, 3 50
            INNER     | q.ts < t.ts                                                        | 2 10, 5 10, 5 20, 5 30
            LEFT      | q.ts BETWEEN t.ts AND t.ts + INTERVAL '1' SECOND AND q.price > 10 * t.price | 1 null, 2 30, 3 null, 4 null, 5 null
            """)
    void joinsRowsWithEqualKeysInRange(String kind, String condition, String expected) {
        assertThat(formatRows(createJoin(kind, condition))).isEqualTo(expected);
    }

    @Test
    void emitsInnerPairsAtOnceAndHoldsLeftRowsUntilTheUpperBound() {
        String condition = "q.ts BETWEEN t.ts AND t.ts + INTERVAL '4' SECOND";

        assertThat(formatRows(createJoin("INNER", condition).withWatermark(3 * NANOS_PER_SECOND)))
                .isEqualTo("1 10");
        assertThat(formatRows(createJoin("LEFT", condition).withWatermark(5 * NANOS_PER_SECOND)))
                .isEmpty();
        assertThat(formatRows(createJoin("LEFT", condition).withWatermark(5 * NANOS_PER_SECOND + 1)))
                .isEqualTo("1 10, 1 20, 1 30");
    }

    @Test
    void boundsTheTimeInTheUsingClauseOfAnAsOfJoin() {
        String sql = "SELECT t.price, q.price FROM trades t %s JOIN quotes q USING (symbol, ts)";

        assertThat(formatRows(createExecutor(sql.formatted("ASOF")))).isEqualTo("2 30, 5 30");
        assertThat(formatRows(createExecutor(sql.formatted("INNER")))).isEqualTo("2 20, 2 30");
    }

    @Test
    void ignoresRightRowsBeforeTheStart() {
        assertThat(formatRows(createJoin("ASOF LEFT", "t.ts >= q.ts").withStart(4 * NANOS_PER_SECOND)))
                .isEqualTo("5 null");
    }

    @Test
    void countsAPairWithAnErrorAsAMatch() {
        ReferenceExecutor executor =
                createJoin("LEFT", "q.ts BETWEEN t.ts AND t.ts + INTERVAL '1' SECOND AND t.price / (q.price - 10) > 0");

        assertThat(formatRows(executor)).isEqualTo("2 null, 3 null, 4 null, 5 null");
        assertThat(executor.executeRows(ROWS).errors())
                .containsExactly(new ReferenceExecutor.RowError(
                        2 * NANOS_PER_SECOND, null, -1, -1, EvaluationError.DIVISION_BY_ZERO));
    }

    @Test
    void comparesKeysWhoseCommonTypeOverflows() {
        ReferenceExecutor executor =
                createJoin("ASOF LEFT", "t.ts >= q.ts AND CAST(t.price AS DECIMAL(38, 37)) = q.price - 18");

        assertThat(formatRows(executor)).isEqualTo("1 null, 2 20, 3 null, 4 null, 5 null");
        assertThat(executor.executeRows(ROWS).errors()).isEmpty();
    }

    @Test
    void ordersEqualTimesOfAUnionByBranch() {
        assertThat(formatRows(createExecutor("SELECT price FROM quotes UNION ALL SELECT price FROM trades")))
                .isEqualTo("1, 10, 20, 30, 40, 2, 3, 4, 50, 5");
    }

    @Test
    void joinsTheSourceRowsOfEachWindow() {
        assertThat(formatRows(createExecutor("""
                SELECT t.price, q.price
                FROM (SELECT * FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '3' SECOND))) t
                JOIN (SELECT * FROM TABLE(TUMBLE(TABLE quotes, DESCRIPTOR(ts), INTERVAL '3' SECOND))) q
                ON t.symbol = q.symbol AND t.window_start = q.window_start AND t.window_end = q.window_end
                """))).isEqualTo("1 10, 2 20, 2 30, 3 50");
    }

    @Test
    void appliesTheWindowsOfALeftInputAfterAnAsOfJoin() {
        assertThat(formatRows(createExecutor("""
                SELECT SECOND(window_start), COUNT(*), SUM(q.price)
                FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '6' SECOND) t
                ASOF LEFT JOIN quotes q ON t.symbol = q.symbol AND t.ts > q.ts GROUP BY window_start, window_end
                """))).isEqualTo("0 4 10, 6 1 30");
    }

    @Test
    void assignsHeldRowsToTheWindowsOfTheirOwnTimes() {
        ReferenceExecutor executor = createExecutor("""
                WITH kept AS (
                  SELECT t.* FROM trades t LEFT JOIN quotes q
                  ON t.symbol = q.symbol AND q.ts > t.ts AND q.ts <= t.ts + INTERVAL '1' SECOND WHERE q.ts IS NULL)
                SELECT SECOND(window_start), SECOND(window_end), COUNT(*)
                FROM TUMBLE(TABLE kept, DESCRIPTOR(ts), INTERVAL '2' SECOND) GROUP BY window_start, window_end
                """);

        assertThat(formatRows(executor)).isEqualTo("2 4 3, 8 10 1");
        assertThat(formatRows(executor.withWatermark(10 * NANOS_PER_SECOND))).isEqualTo("2 4 3");
        assertThat(formatRows(executor.withStart(3 * NANOS_PER_SECOND))).isEqualTo("8 10 1");
    }

    @Test
    void groupsOverlappingWindowsAgain() {
        assertThat(formatRows(createExecutor("""
                SELECT SECOND(window_start), SECOND(window_end), MAX(quote_count) FROM (
                  SELECT window_start, window_end, COUNT(*) AS quote_count
                  FROM HOP(TABLE quotes, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '4' SECOND)
                  GROUP BY symbol, window_start, window_end)
                GROUP BY window_start, window_end
                """))).isEqualTo("0 4 3, 2 6 3, 4 8 1");
    }

    private static ReferenceExecutor createJoin(String kind, String condition) {
        return createExecutor("SELECT t.price, q.price FROM trades t %s JOIN quotes q ON t.symbol = q.symbol AND %s"
                .formatted(kind, condition));
    }

    private static ReferenceExecutor createExecutor(String sql) {
        return ReferenceExecutor.of(QueryTranslator.translateQuery(SqlText.of(sql), TABLES));
    }

    private static String formatRows(ReferenceExecutor executor) {
        return executor.executeRows(ROWS).rows().stream()
                .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining(" ")))
                .collect(Collectors.joining(", "));
    }

    private static Table createTable(String name) {
        String sql =
                "CREATE TABLE %s (symbol VARCHAR, price INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('topic' = 't', 'format' = 'json')"
                        .formatted(name);
        return ((Statement.CreateTable) StatementParser.parseStatement(SqlText.of(sql))).table();
    }

    private static List<EventRow> parseRows(String text) {
        List<EventRow> rows = new ArrayList<>();
        for (String row : text.split(", ", -1)) {
            String[] fields = row.split(" ", -1);
            long timeNanos = Long.parseLong(fields[2]) * NANOS_PER_SECOND;
            Object[] values = {fields[0].equals("NULL") ? null : fields[0], Long.valueOf(fields[1]), timeNanos};
            rows.add(EventRow.ofSource(timeNanos, 0, rows.size(), values));
        }
        return rows;
    }
}
