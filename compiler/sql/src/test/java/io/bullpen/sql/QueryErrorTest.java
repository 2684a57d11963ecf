package io.bullpen.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryErrorTest {
    private static final String WINDOWS = "TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND))";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            SELECT i, ^FROM events | 42601 | expected an expression
            SELECT i a ^c FROM events | 42601 | a comma
            SELECT i FROM events WHERE^ | 42601 | end of input
            SELECT (i ^FROM events | 42601 | ")"
            SELECT i ^@ 2 FROM events | 42601 | remove this character
            SELECT i FROM ^event | 42P01 | SHOW TABLES
            SELECT i::BIGINT + ^x FROM events | 42703 | events.b, events.i
            SELECT ^symbol FROM trades t JOIN symbols s ON t.symbol = s.symbol | 42702 | t.symbol, s.symbol
            SELECT 1 + ^SQRT(s) FROM events | 42804 | CAST
            SELECT ^ROUND(d, i) FROM events | 42804 | constant
            SELECT ^d::numeric FROM events | 42804 | DECIMAL(18, 4)
            SELECT ^ABS(i, 1) FROM events | 42883 | pass 1
            SELECT ^t - t FROM events | 42804 | TIMESTAMPDIFF
            SELECT i FROM events WHERE ^i | 42804 | BOOLEAN
            SELECT i FROM events WHERE b AND ^t > 'noon' | 22P02 | 'noon'
            SELECT ^NOW() FROM events | 42883 | event-time column
            SELECT ^SUM(i) FROM events | 0A000 | TUMBLE
            SELECT ^ABS(DISTINCT i) FROM events | 0A000 | only to aggregates
            SELECT ^COUNT(e.*) OVER (ORDER BY t) FROM events e | 0A000 | name a column
            SELECT s FROM events ^GROUP BY s | 0A000 | TUMBLE
            SELECT ^i FROM WINDOWS GROUP BY window_end | 42803 | add it to GROUP BY
            SELECT SUM(^MAX(i)) FROM WINDOWS GROUP BY window_end | 42803 | subquery
            ^SELECT window_end FROM WINDOWS | 0A000 | GROUP BY
            ^SELECT i FROM WINDOWS | 0A000 | GROUP BY
            SELECT ^LOCF(MAX(i)) FROM WINDOWS GROUP BY window_end | 0A000 | GAP_FILL
            SELECT 1 FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND, GAP_FILL => ^INTERVAL '2' DAY) | 22023 | 172800 windows
            SELECT s FROM SESSION(TABLE events, DESCRIPTOR(t), INTERVAL '1' DAY) ^GROUP BY s, window_end | 0A000 | PARTITION BY
            SELECT 1 FROM ^TUMBLE(TABLE events PARTITION BY s, DESCRIPTOR(t), INTERVAL '1' DAY) | 42883 | TUMBLE(TABLE t, DESCRIPTOR
            SELECT SUM(i) OVER (PARTITION BY ^SESSION(l, INTERVAL '1' DAY) ORDER BY t) FROM events | 0A000 | use "t"
            SELECT ^ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY window_start) FROM WINDOWS | 0A000 | window columns
            SELECT 1 FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' DAY, ^'New York') | 22023 | 'America/New_York'
            SELECT 1 FROM TUMBLE(TABLE events, DESCRIPTOR(^i), INTERVAL '1' DAY) | 0A000 | use "t"
            SELECT 1 FROM HOP(TABLE events, DESCRIPTOR(t), INTERVAL '2' DAY, ^INTERVAL '1' DAY) | 22023 | multiple
            SELECT i FROM events WHERE ^SUM(i) OVER (ORDER BY t) > 0 | 42803 | QUALIFY
            SELECT SUM(i) OVER (ORDER BY ^l) FROM events | 0A000 | use "t"
            SELECT SUM(i) OVER (ORDER BY t ROWS BETWEEN 1 PRECEDING AND ^1 FOLLOWING) FROM events | 0A000 | CURRENT ROW
            SELECT SUM(i) OVER (ORDER BY t ROWS BETWEEN ^1 PRECEDING AND 2 PRECEDING) FROM events | 42601 | exchange its bounds
            SELECT EMA(i, 0.5) OVER (ORDER BY t ROWS BETWEEN UNBOUNDED PRECEDING AND ^1 PRECEDING) FROM events | 0A000 | CURRENT ROW
            SELECT SUM(i) OVER (ORDER BY t ROWS ^1000001 PRECEDING) FROM events | 54000 | 1000000
            SELECT ^SUM(i) OVER w FROM events WINDOW w AS (w) | 42704 | WINDOW w AS
            SELECT 1 FROM events LEFT JOIN ^trades ON s = symbol | 0A000 | reference table
            SELECT 1 FROM events JOIN ^trades ON s < symbol | 0A000 | without equal keys
            SELECT 1 FROM ^WINDOWS ASOF JOIN trades ON t + INTERVAL '1' SECOND >= trade_time | 0A000 | name it in WITH
            SELECT COUNT(*) OVER (ORDER BY ^t) FROM (SELECT t FROM events UNION ALL SELECT t FROM events ASOF JOIN trades ON t + INTERVAL '1' SECOND >= trade_time) | 0A000 | before UNION ALL
            SELECT 1 FROM events ASOF JOIN ^trades ON t <= trade_time | 0A000 | add l.t >= r.trade_time
            SELECT 1 FROM events ASOF JOIN trades ON ^t >= trade_time AND l < quantity | 0A000 | move other conditions to WHERE
            SELECT 1 FROM events JOIN trades ON ^t < trade_time AND trade_time < t | 22023 | no event times
            SELECT 1 FROM WINDOWS ^GROUP BY ROLLUP (window_end, s) | 0A000 | every group needs its window
            SELECT 1 FROM WINDOWS GROUP BY window_end, ROLLUP (s, ^'x') | 0A000 | no constant
            SELECT ^GROUPING(i) FROM WINDOWS GROUP BY window_end, ROLLUP (s) | 42803 | terms of GROUP BY
            SELECT ^SUM(i) OVER (PARTITION BY window_end) FROM WINDOWS | 0A000 | GROUP BY the window first
            SELECT ^SUM(MAX(i)) OVER (PARTITION BY window_end ORDER BY s) FROM WINDOWS GROUP BY window_end, s | 0A000 | without ORDER BY
            SELECT ^NTILE(2) OVER (ORDER BY t) FROM events | 42883 | results of a window
            SELECT 1 FROM events FULL JOIN ^trades ON t = trade_time | 0A000 | use JOIN or LEFT JOIN
            SELECT 1 FROM symbols JOIN ^trades USING (symbol) | 0A000 | on its right side
            SELECT i FROM events UNION ALL ^SELECT i, l FROM events | 42601 | has 2 columns; select 1
            ^SELECT i FROM events UNION ALL SELECT s FROM events | 42804 | compatible with INT
            ^SELECT i FROM events UNION SELECT i FROM events | 0A000 | UNION ALL
            SELECT s FROM events UNION ALL ^SELECT symbol FROM symbols | 0A000 | must read a stream
            SELECT s IN (^SELECT symbol FROM symbols) FROM events | 0A000 | JOIN
            SELECT i FROM events WHERE s IN (^SELECT symbol FROM trades) | 0A000 | one reference table
            SELECT i FROM events WHERE s IN (^SELECT sector FROM symbols GROUP BY sector) | 0A000 | one reference table
            SELECT i FROM events WHERE ^s IN (SELECT * FROM symbols) | 42601 | select one
            SELECT i FROM events WHERE s NOT IN (^SELECT NULLIF(sector, '') FROM symbols) | 0A000 | NOT EXISTS
            SELECT i FROM events WHERE EXISTS (SELECT ^COUNT(*) FROM symbols) | 42803 | aggregate
            SELECT i FROM events LIMIT ^5 | 0A000 | ROW_NUMBER
            ^SELECT * FROM symbols | 0A000 | stream
            """)
    void reportsErrorWithCodePositionAndCorrection(String markedSql, String code, String correction) {
        TestQueries.assertError(markedSql.replace("WINDOWS", WINDOWS), code, correction, TestQueries::translateQuery);
    }

    @Test
    void reportsPositionWithinScript() {
        TestQueries.assertError(
                "SHOW TABLES;\r\nCREATE QUERY q AS SELECT 'a\r\n\nb', /* c */\n\t^x FROM events",
                "42703",
                "\"x\"",
                script -> QueryTranslator.translateQuery(
                        ((Statement.CreateQuery) TestQueries.parseScript(script).getLast()).query(),
                        TestQueries.TABLES));
    }

    @Test
    void refusesQueriesBeyondLimits() {
        List<String> queries = List.of(
                "SELECT '" + "x".repeat(1 << 20) + "' FROM events",
                "SELECT " + "(".repeat(101) + "i" + ")".repeat(101) + " FROM events",
                "SELECT i" + " + i".repeat(300) + " FROM events",
                "SELECT i" + " + i".repeat(100_000) + " FROM events",
                "SELECT " + "NOT ".repeat(9_000) + "b FROM events",
                "SELECT i" + "::INT".repeat(3_000) + " FROM events",
                "SELECT i IN (" + "i, ".repeat(40_000) + "i) FROM events",
                "SELECT i FROM events" + " JOIN pairs USING (i, s)".repeat(300));
        for (String query : queries) {
            assertThatThrownBy(() -> TestQueries.translateQuery(query))
                    .isInstanceOfSatisfying(
                            QueryException.class,
                            error -> assertThat(error.getState())
                                    .as(error.getMessage())
                                    .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
        }
    }

    @Test
    void bindsRepeatedOperandsToASmallPlan() {
        List<String> queries = List.of(
                "SELECT " + "NULLIF(".repeat(60) + "i" + ", 0)".repeat(60) + " FROM events",
                "SELECT " + "CASE ".repeat(60) + "i" + " WHEN 1 THEN 2 WHEN 2 THEN 3 END".repeat(60) + " FROM events",
                "SELECT i + i AS i FROM (".repeat(60) + "SELECT i FROM events" + ")".repeat(60));
        for (String query : queries) {
            assertThat(TestQueries.translateQuery(query).root().columns().toString())
                    .contains("APPLY")
                    .hasSizeLessThan(1 << 20);
        }
    }

    @Test
    void acceptsLongLists() {
        String values = IntStream.range(0, 50_000).mapToObj(Integer::toString).collect(Collectors.joining(", "));

        LogicalPlan plan = TestQueries.translateQuery(
                "SELECT i IN (" + values + "), b" + " OR i = 1".repeat(1_000) + " FROM events");

        assertThat(plan.root().columns())
                .extracting(column -> ((Call) column.expression()).arguments().size())
                .containsExactly(50_001, 1_001);
    }
}
