package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlState;
import io.bullpen.simulation.Simulator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Aggregations without a window over a time range of a stream. */
class RangeAggregationTest extends SessionFixture {
    private static final String RANGE = "ts >= '2027-01-07 23:59:51' AND ts < '2027-01-07 23:59:58'";

    /** Trade i of 10,000 is i ms after 23:59:50, and has the symbol S(i mod 3). One more in the range is late. */
    @BeforeEach
    void appendTrades() throws InterruptedException {
        execute(CREATE_TRADES + ";" + CREATE_SYMBOLS
                + "; INSERT INTO symbols VALUES ('S0', 'x', 1), ('S1', 'x', 10), ('S2', 'y', 100)");
        for (int index = 0; index < 10_000; index++) {
            appendValue(
                    "trades",
                    index % 2,
                    "{\"symbol\":\"S%d\",\"ts\":%d}"
                            .formatted(index % 3, Simulator.START_EPOCH_MILLIS - 10_000 + index));
        }
        appendTrade(0, -5000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
            SELECT COUNT(*) FROM trades WHERE %s;                                                         7000
            SELECT COUNT(*), MAX(ts) FROM trades WHERE symbol = 'none' AND %s;                            0|NULL
            SELECT symbol, COUNT(*) FROM trades WHERE %s GROUP BY symbol HAVING COUNT(*) < 2334 ORDER BY MIN(ts);   S2|2333 S0|2333
            SELECT FIRST_VALUE(symbol), LAST_VALUE(t.symbol), COUNT(*) FILTER (WHERE SECOND(ts) = 52) FROM trades t WHERE %s;   S1|S1|1000
            SELECT sector, SUM(lot) FROM trades JOIN symbols USING (symbol) WHERE %s GROUP BY 1 ORDER BY 1;   x|25673 y|233300
            SELECT DISTINCT symbol FROM trades WHERE %s ORDER BY 1 DESC LIMIT 2;                          S2 S1
            SELECT DISTINCT ON (symbol) DATE_FORMAT(ts, 'SSS') FROM trades WHERE %s ORDER BY symbol, ts DESC;   998 999 997
            SELECT floor(extract(epoch from ts)/5)*5 AS time, count(*) FROM trades WHERE %s GROUP BY 1 ORDER BY 1;   1799366390|4000 1799366395|3000
            SELECT MAX(n) FROM (SELECT symbol, COUNT(*) AS n FROM trades WHERE %s GROUP BY symbol) JOIN symbols USING (symbol) WHERE lot > 1;   2334
            """)
    void aggregatesTheAcceptedRows(String sql, String expectedRows) throws InterruptedException {
        assertThat(String.join(" ", queryRows(sql.formatted(RANGE)))).isEqualTo(expectedRows);
    }

    @Test
    void aggregatesTheResultsOfWindows() throws InterruptedException {
        String sql = """
                SELECT %s FROM (SELECT symbol, window_start AS ts, COUNT(*) AS n FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND)
                GROUP BY symbol, window_start, window_end) WHERE %s""";
        assertThat(queryRows(sql.formatted("COUNT(*), SUM(n), MAX(n)", RANGE))).containsExactly("21|7000|334");
        assertFails(sql.formatted("LAST_VALUE(n)", RANGE), SqlState.FEATURE_NOT_SUPPORTED, "ordered only within a key");
    }

    @Test
    void refusesAnUnboundedStream() {
        assertFails("SELECT COUNT(*) FROM trades LIMIT 1", SqlState.FEATURE_NOT_SUPPORTED, "bound the event time");
        assertFails(
                "SELECT * FROM (SELECT MAX(ts) AS ts FROM trades) WHERE " + RANGE,
                SqlState.FEATURE_NOT_SUPPORTED,
                "bound the event time");
        assertFails(
                "CREATE QUERY q AS SELECT COUNT(*) FROM trades WHERE " + RANGE,
                SqlState.FEATURE_NOT_SUPPORTED,
                "needs a window");
    }
}
