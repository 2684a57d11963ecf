package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The statements that meet a RANGE frame which does not end at the current row. */
class ShiftedFramesTest extends LiveFixture {
    private static final String MARKOUTS = """
            SELECT symbol, bid, ts, MAX(bid) OVER w AS high, LAST_VALUE(bid) OVER w AS last_bid, COUNT(*) OVER w AS n FROM quotes
            WINDOW w AS (PARTITION BY symbol ORDER BY ts RANGE BETWEEN INTERVAL '1' SECOND FOLLOWING AND INTERVAL '5' SECOND FOLLOWING)""";

    @BeforeEach
    void createQuotes() throws InterruptedException {
        topics.ensureTopic("quotes", 1);
        execute("""
                CREATE TABLE quotes (symbol VARCHAR, bid BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
                WITH ('topic' = 'quotes', 'format' = 'json')""");
        appendQuote("A", 5, 1);
        appendQuote("A", 7, 2);
        appendQuote("B", 3, 3);
        appendQuote("A", null, 6);
        appendQuote("A", 9, 7);
        appendQuote("C", 1, 45);
    }

    @Test
    void selectsTheResultsOfAView() throws InterruptedException {
        execute("CREATE VIEW markouts AS " + MARKOUTS);
        String condition = " WHERE ts BETWEEN '2027-01-07 00:00:00' AND '2027-01-07 00:00:07'";
        for (String sql : List.of("SELECT * FROM markouts LIMIT 5", "SELECT * FROM markouts" + condition)) {
            assertThat(queryRows(sql, "symbol", "bid", "high", "last_bid", "n"))
                    .as(sql)
                    .containsSubsequence("A|5|7|NULL|2", "A|7|9|9|2", "A|NULL|9|9|1", "A|9|NULL|NULL|0")
                    .contains("B|3|NULL|NULL|0")
                    .hasSize(5);
        }
    }

    @Test
    void explainsAResultByTheRowsOfItsFrame() throws InterruptedException {
        execute("CREATE QUERY markouts WITH ('start' = 'earliest') AS " + MARKOUTS);
        assertThat(queryRows("EXPLAIN RESULT OF markouts WHERE symbol = 'A' AND ts = '2027-01-07 00:00:01'", "offset"))
                .contains("1", "3")
                .doesNotContain("2", "4", "5");
    }

    @Test
    void replacesAFrameOnlyIfNoRowIsLostOrRepeated() throws InterruptedException {
        execute("CREATE QUERY markouts AS " + MARKOUTS);
        assertFails(
                "CREATE OR REPLACE QUERY markouts AS " + MARKOUTS.replace("'5'", "'3'"),
                SqlState.FEATURE_NOT_SUPPORTED,
                "PT5S");
        execute("CREATE OR REPLACE QUERY markouts AS "
                + MARKOUTS.replace("'1' SECOND FOLLOWING", "'2' SECOND PRECEDING"));
    }

    @Test
    void refusesFramesWithoutABoundedEnd() {
        for (String frame : List.of(
                "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", "ROWS BETWEEN CURRENT ROW AND 1 FOLLOWING")) {
            assertFails(
                    "CREATE QUERY q AS SELECT MAX(bid) OVER (ORDER BY ts " + frame + ") AS high FROM quotes",
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "INTERVAL '5' SECOND FOLLOWING");
        }
        assertFails(
                "CREATE QUERY q AS " + MARKOUTS.replace("BY symbol", "BY symbol, SESSION(ts, INTERVAL '1' HOUR)"),
                SqlState.FEATURE_NOT_SUPPORTED,
                "remove SESSION");
    }

    private void appendQuote(String symbol, @Nullable Integer bid, int second) {
        appendValue(
                "quotes",
                0,
                "{\"symbol\":\"%s\",\"bid\":%s,\"ts\":\"2027-01-07 00:00:%02d\"}".formatted(symbol, bid, second));
    }
}
