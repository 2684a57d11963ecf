package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Hashing;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.reference.ReferenceExecutor;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import io.bullpen.sql.binder.QueryTranslator;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Checks the reference against results that follow from the documentation, and the engine against the reference. */
class WindowExamplesTest {
    private static final StreamTable STREAM = (StreamTable)
            parseTable(
                    "CREATE TABLE events (k VARCHAR, v BIGINT, t TIMESTAMP(3), WATERMARK FOR t AS t) WITH ('topic' = 'events', 'format' = 'json')");
    private static final ReferenceTable LABELS =
            (ReferenceTable) parseTable("CREATE TABLE labels (k VARCHAR PRIMARY KEY)");

    /** The engine runs all queries of a test together, so that they share what they can. */
    private final Map<String, SqlText> queriesByName = new LinkedHashMap<>();

    private final List<List<Object>> rows = new ArrayList<>();

    @Test
    void deduplicatesWithinTheBoundOfThePreviousRow() {
        addRows("a 1 0, a 2 0, b 3 0.5, a 4 1, a 5 1.9, a 6 2.901");

        assertResults(
                "SELECT v FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY t RANGE INTERVAL '1' SECOND PRECEDING) = 1",
                "1, 3, 6");
    }

    @Test
    void ranksTiesInEventOrder() {
        addRows("a 5 0.1, b 9 0.2, c 5 0.3, d 5 0.05, e 1 1");

        assertResults("""
                SELECT k, SECOND(window_end) FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND)
                QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY v DESC) <= 3
                """, "b 1, d 1, a 1, e 2");
    }

    @Test
    void ranksTheLastRowFirstInDescendingTime() {
        addRows("a 1 0.1, a 2 0.5, a 3 0.5");
        String query = """
                SELECT v FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND)
                QUALIFY ROW_NUMBER() OVER (PARTITION BY k, window_start ORDER BY %s DESC) <= 2
                """;

        assertResults(query.formatted("t"), "3, 2");
        assertResults(query.formatted("FLOOR(t TO DAY)"), "3, 2");
    }

    @Test
    void ignoresNullsInBothSpellings() {
        addRows("a 1 0, a 0 1, a 3 2");
        assertResults(
                "SELECT LAG(NULLIF(v, 0) IGNORE NULLS) OVER w, LAG(NULLIF(v, 0)) IGNORE NULLS OVER w FROM events WINDOW w AS (ORDER BY t)",
                "null null, 1 1, 1 1");
    }

    @Test
    void resetsAtTheNewYorkOpenInWinterAndInSummer() {
        for (String time : List.of("03-07T14:29", "03-07T14:30", "03-08T13:29", "03-08T13:30", "03-09T13:30")) {
            rows.add(List.of(
                    "a",
                    1L << rows.size(),
                    Instant.EPOCH.until(Instant.parse("2026-" + time + ":00Z")).toNanos()));
        }
        String query = """
                SELECT DATE_FORMAT(window_start, 'dd HH:mm'), SUM(v)
                FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' DAY, INTERVAL '9:30' HOUR TO MINUTE%s) GROUP BY window_start
                """;

        assertResults(
                query.formatted(", TIME_ZONE => 'America/New_York'"),
                "06 14:30 1, 07 14:30 6, 08 13:30 8, 09 13:30 16");
        assertResults(query.formatted(""), "07 09:30 3, 08 09:30 12, 09 09:30 16");
        assertResults("""
                SELECT DATE_FORMAT(local_time, 'HH:mm'),
                  SUM(v) OVER (PARTITION BY CAST(local_time - INTERVAL '9:30' HOUR TO MINUTE AS DATE) ORDER BY t)
                FROM (SELECT *, FROM_UTC_TIMESTAMP(t, 'America/New_York') AS local_time FROM events)
                """, "09:29 1, 09:30 2, 09:29 6, 09:30 8, 09:30 16");
    }

    @Test
    void startsASessionAtTheEndOfThePreviousOne() {
        addRows("a 1 0, b 2 1, a 4 1.999, a 8 3.999, b 16 9");

        assertResults("""
                SELECT k, DATE_FORMAT(window_start, 'ss.SSS'), DATE_FORMAT(window_end, 'ss.SSS'), SUM(v)
                FROM TABLE(SESSION(DATA => TABLE events PARTITION BY k, TIMECOL => DESCRIPTOR(t), GAP => INTERVAL '2' SECOND))
                GROUP BY k, window_start, window_end
                """, "b 01.000 03.000 2, a 00.000 03.999 5, a 03.999 05.999 8, b 09.000 11.000 16");
        assertResults(
                "SELECT SUM(v) OVER (PARTITION BY k, SESSION(t, INTERVAL '2' SECOND) ORDER BY t) FROM events",
                "1, 2, 5, 8, 16");
    }

    @Test
    void fillsGapsUpToTheLimit() {
        addRows("a 1 0.5, b 2 1.5, a 3 2.5, a 4 9.5");

        assertResults(
                """
                SELECT k, SECOND(window_start), LOCF(LAST_VALUE(v)), SUM(v), COUNT(*)
                FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND, GAP_FILL => INTERVAL '2' SECOND)
                GROUP BY k, window_start, window_end
                """,
                "a 0 1 1 1, a 1 1 null 0, b 1 2 2 1, a 2 3 3 1, b 2 2 null 0, a 3 3 null 0, b 3 2 null 0, a 4 3 null 0,"
                        + " a 9 4 4 1, a 10 4 null 0, a 11 4 null 0");
    }

    /** Adds rows that are written as their key, value and second. */
    private void addRows(String text) {
        for (String row : text.split(", ", -1)) {
            String[] fields = row.split(" ", -1);
            rows.add(List.of(
                    fields[0],
                    Long.valueOf(fields[1]),
                    new BigDecimal(fields[2]).movePointRight(9).longValueExact()));
        }
    }

    private void assertResults(String query, String expectedRows) {
        LogicalPlan plan = QueryTranslator.translateQuery(SqlText.of(query), List.of(STREAM));
        assertThat(ReferenceExecutor.of(plan).executeValues(rows).rows())
                .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining(" ")))
                .containsExactly(expectedRows.split(", ", -1));
        queriesByName.put("query_" + queriesByName.size(), SqlText.of(query));
        for (int seed = 0; seed < 4; seed++) {
            new GraphScenario(
                            new GraphWorkload(List.of(STREAM), LABELS, queriesByName, rows, List::of),
                            new Random(Hashing.mixWord(seed)))
                    .checkEngineOutput();
        }
    }

    private static Table parseTable(String sql) {
        return ((Statement.CreateTable) StatementParser.parseStatement(SqlText.of(sql))).table();
    }
}
