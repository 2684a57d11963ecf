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
import org.junit.jupiter.api.Timeout;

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
    void aggregatesFramesThatEndBeforeTheCurrentRow() {
        addRows("a 1 0, a 2 0, b 100 0.5, a 4 1, a 8 2, a 16 3");

        assertResults("""
                SELECT COUNT(*) OVER w, COALESCE(SUM(v) OVER w, -1), COALESCE(FIRST_VALUE(v) OVER w, -1),
                  COALESCE(SUM(v) OVER (p ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING), -1), SUM(v) OVER (p ROWS 1 PRECEDING)
                FROM events WINDOW p AS (PARTITION BY k ORDER BY t), w AS (p ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING)
                """, "0 -1 -1 -1 1, 1 1 1 -1 3, 0 -1 -1 -1 100, 2 3 1 1 6, 2 6 2 3 12, 2 12 4 7 24");
    }

    @Test
    void smoothsWithTheAlphaOfEachRow() {
        addRows("a 40 0, a 20 1, a 80 2, a 50 3, a 200 4");

        assertResults(
                "SELECT CAST(EMA(v, (NULLIF(v, 80) - 30) / 40E0) OVER (PARTITION BY k ORDER BY t) AS INT) FROM events",
                "40, 40, 40, 45, 200");
    }

    @Test
    void relatesEachResultToThoseOfItsWindow() {
        addRows("a 1 0.1, b 3 0.2, c 3 0.3, d 13 0.4, a 5 1.5");

        assertResults("""
                SELECT k, 100 * SUM(v) / SUM(SUM(v)) OVER w, NTILE(3) OVER (w ORDER BY SUM(v)),
                  CAST(30 * PERCENT_RANK() OVER (w ORDER BY SUM(v)) AS INT), CAST(4 * CUME_DIST() OVER (w ORDER BY SUM(v)) AS INT)
                FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND) GROUP BY k, window_start, window_end
                WINDOW w AS (PARTITION BY window_end)
                """, "d 65 3 30 4, b 15 1 10 3, c 15 2 10 3, a 5 1 0 1, a 100 1 0 4");
    }

    @Test
    void rollsUpKeysWithinEachWindow() {
        addRows("a 1 0.1, a 2 0.2, b 2 0.3");

        assertResults("""
                WITH e AS (SELECT *, v + 1 AS w FROM events)
                SELECT COALESCE(k, 'all'), COALESCE(w, 0), GROUPING(k, w), SUM(v)
                FROM TUMBLE(TABLE e, DESCRIPTOR(t), INTERVAL '1' SECOND) GROUP BY window_end, ROLLUP (k, w) HAVING SUM(v) > 1
                """, "a 3 0 2, b 3 0 2, a 0 1 3, b 0 1 2, all 0 3 5");
    }

    @Test
    void keepsTheUnmatchedResultsOfBothSidesOfAFullJoin() {
        addRows("a 1 0.1, a 2 0.2, b 3 0.3, c 4 0.4, c 6 1.2");

        assertResults("""
                WITH sums AS (
                  SELECT k, window_end, MOD(v, 2) AS parity, SUM(v) AS total
                  FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND) GROUP BY k, window_end, MOD(v, 2))
                SELECT k, SECOND(window_end), COALESCE(l.total, 0), COALESCE(r.total, 0), COALESCE(l.k, 'none')
                FROM (SELECT * FROM sums WHERE parity = 1) l FULL JOIN (SELECT * FROM sums WHERE parity = 0) r USING (k, window_end)
                """, "a 1 1 2 a, b 1 3 0 b, c 1 0 4 none, c 2 0 6 none");
    }

    @Test
    void removesARowWhoseCarriedValueIsAnErrorFromALaterWindow() {
        addRows("a 2 0.1, b 0 0.2");

        assertResults("""
                WITH filled AS (
                  SELECT k, window_time, LOCF(6 / SUM(v)) AS ratio
                  FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND, GAP_FILL => INTERVAL '1' SECOND)
                  GROUP BY k, window_start, window_end)
                SELECT COUNT(*), MAX(ratio) FROM TUMBLE(TABLE filled, DESCRIPTOR(window_time), INTERVAL '2' SECOND) GROUP BY window_end
                """, "2 3");
    }

    /** Second n has 4^n rows with distinct values. Three standard errors are 5%, and two values can share a register. */
    @Test
    void approximatesWithinTheDocumentedErrors() {
        for (int second = 0; second < 8; second++) {
            for (int index = 1; index <= 1 << (2 * second); index++) {
                addRows("k%d %d %d.5".formatted(index, index, second));
            }
        }

        assertResults("""
                SELECT SECOND(window_start) FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND) GROUP BY window_start
                HAVING ABS(APPROX_COUNT_DISTINCT(v) - COUNT(*)) <= 1 + 0.05 * COUNT(*)
                  AND ABS(APPROX_COUNT_DISTINCT(k) - COUNT(*)) <= 1 + 0.05 * COUNT(*)
                  AND APPROX_COUNT_DISTINCT(NULLIF(v, v)) = 0
                  AND ABS(APPROX_PERCENTILE(v, 0.9) / PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY v) - 1) <= 0.001
                """, "0, 1, 2, 3, 4, 5, 6, 7");
        assertResults("""
                SELECT v FROM events WHERE v <= 1500 AND SECOND(t) = 6
                QUALIFY ABS(APPROX_COUNT_DISTINCT(k) OVER (ORDER BY t ROWS 499 PRECEDING) - LEAST(v, 500)) > 25 OR v = 1500
                """, "1500");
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
    void breaksTiesOfEachRankingByEventOrder() {
        addRows("a 1 0.1, b 2 0.5, c 3 0.5");

        assertResults("""
                SELECT v, ROW_NUMBER() OVER (w ORDER BY t), ROW_NUMBER() OVER (w ORDER BY t DESC),
                  ROW_NUMBER() OVER (w ORDER BY v * 0)
                FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND) WINDOW w AS (PARTITION BY window_start)
                """, "1 1 3 1, 2 2 2 2, 3 3 1 3");
        assertResults("""
                SELECT k, RANK() OVER (PARTITION BY window_start, k <> 'c' ORDER BY SUM(v) DESC),
                  ROW_NUMBER() OVER (PARTITION BY window_start ORDER BY MAX(t) DESC)
                FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND) GROUP BY k, window_start, window_end
                """, "b 1 1, c 1 2, a 2 3");
    }

    @Test
    void evaluatesNoArgumentOfARowThatFilterExcludes() {
        addRows("a 0 0.1, b 2 0.2, c 3 0.3");

        assertResults("""
                SELECT COUNT(*), ARG_MAX(k, 6 / v) FILTER (WHERE v <> 0), CORR(v, 6 / v) FILTER (WHERE v <> 0),
                  PERCENTILE_DISC(1) WITHIN GROUP (ORDER BY 6 / v) FILTER (WHERE v <> 0)
                FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND) GROUP BY window_start
                """, "3 b -1.0 3");
        assertResults("SELECT ARG_MIN(k, 6 / v) FILTER (WHERE v <> 0) OVER (ORDER BY t) FROM events", "null, b, c");
    }

    @Test
    void measuresARangeFrameInItsSortKeyAcrossClockChanges() {
        for (String day : List.of("03-07", "03-08", "03-09", "10-31", "11-01", "11-02", "11-03")) {
            rows.add(List.of(
                    "a",
                    1L << rows.size(),
                    Instant.EPOCH
                            .until(Instant.parse("2026-" + day + "T15:00:00Z"))
                            .toNanos()));
        }
        String query = """
                SELECT SUM(SUM(v)) OVER w, ROW_NUMBER() OVER w
                FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' DAY, 'America/New_York')
                GROUP BY k, window_start, window_end
                WINDOW w AS (PARTITION BY k ORDER BY %s RANGE INTERVAL '%d' HOUR PRECEDING)
                """;

        assertResults(query.formatted("window_end", 24), "1 1, 3 2, 6 2, 8 1, 16 1, 48 2, 96 2");
        assertResults(query.formatted("window_start", 24), "1 1, 3 2, 6 2, 8 1, 24 2, 32 1, 96 2");
        assertResults(query.formatted("window_start", 23), "1 1, 2 1, 6 2, 8 1, 16 1, 32 1, 64 1");
    }

    @Test
    void foldsEachCharacterOfIlikeByItself() {
        addRows("ΟΣΕ 1 0, İS 2 1, ΟΔΟΣ 3 2, οδος 4 3, x 5 4");

        assertResults("SELECT v FROM events WHERE k ILIKE 'ΟΣ%' OR k ILIKE '_s' OR k ILIKE '%Σ'", "1, 2, 3, 4");
        assertResults("SELECT v FROM events WHERE k || '%' NOT ILIKE 'X!%' ESCAPE '!'", "1, 2, 3, 4");
        assertResults("SELECT v FROM events WHERE k || 'x%' ILIKE '%X!%' ESCAPE '!'", "1, 2, 3, 4, 5");
    }

    @Test
    void computesExactLogarithmsOfPowers() {
        addRows("a 1000 0, a 999 1, a 536870912 2, a 243 3, a 1000000000000001 4");

        assertResults(
                "SELECT FLOOR(LOG(10, v)), CEIL(LOG2(v)), FLOOR(LOG(3, v)) FROM events",
                "3.0 10.0 6.0, 2.0 10.0 6.0, 8.0 29.0 18.0, 2.0 8.0 5.0, 15.0 50.0 31.0");
    }

    @Test
    void replacesNoEmptyMatchThatAdjoinsThePreviousMatch() {
        addRows("baaac 1 0, aa 2 1");

        assertResults("SELECT REGEXP_REPLACE(k, 'a*', 'X') FROM events", "XbXcX, X");
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void compilesCaseInsensitiveClassesOfAllCharacters() {
        addRows("É 1 0, ᲀ 2 1, 7 3 2, Q 4 3");

        assertResults("SELECT v FROM events WHERE REGEXP_LIKE(k, '(?i)[a-z\\x{80}-\\x{10ffff}]')", "1, 2, 4");
        assertResults("SELECT v FROM events WHERE REGEXP_LIKE(k, '(?i)ᲀ|é')", "1, 2");
    }

    @Test
    void joinsWindowResultsByTheirOwnTimeBelowAnotherWindow() {
        addRows("a 1 0.5, a 2 1.5, a 4 2.5, a 8 3.5");

        assertResults("""
                WITH bars AS (SELECT k, window_time AS bar_time, MAX(v) AS high
                  FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND) GROUP BY k, window_start, window_end, window_time)
                SELECT COUNT(*), SUM(y.high), SUM(z.high) FROM TUMBLE(TABLE bars, DESCRIPTOR(bar_time), INTERVAL '10' SECOND) x
                ASOF JOIN bars y ON x.k = y.k AND x.bar_time - INTERVAL '1' SECOND > y.bar_time
                ASOF LEFT JOIN bars z ON x.k = z.k AND x.bar_time - INTERVAL '2' SECOND > z.bar_time
                GROUP BY window_start, window_end
                """, "2 3 1");
    }

    /** Vancouver keeps its summer time from 2026 on, which the rules of older JDKs lack. */
    @Test
    void takesZoneRulesFromTheReleaseInsteadOfTheJdk() {
        addRows("a 1 " + Instant.parse("2026-12-01T12:00:00Z").getEpochSecond());

        assertResults("""
                SELECT HOUR(window_start), MAX(HOUR(FROM_UTC_TIMESTAMP(t, 'America/Vancouver')))
                FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' DAY, 'America/Vancouver') GROUP BY window_start
                """, "7 5");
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
