package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.SqlState;
import io.bullpen.simulation.Simulator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The expected figures of a query on a stream of 10,000 trades per second, which have ten symbols and unique IDs. */
class AdmissionTest extends SessionFixture {
    private static final String SELF_JOIN =
            "SELECT a.id FROM trades a JOIN trades b ON a.%1$s = b.%1$s AND b.ts BETWEEN a.ts - INTERVAL '30' MINUTE AND a.ts WHERE a.id > 2 * b.id";
    private static final String LONG_FRAME =
            "SELECT SUM(id) OVER (PARTITION BY symbol ORDER BY ts RANGE INTERVAL '1' HOUR PRECEDING) AS total FROM trades";

    @BeforeEach
    void appendTrades() throws InterruptedException {
        execute(CREATE_TRADES.replace("ts TIMESTAMP", "id BIGINT, ts TIMESTAMP"));
        for (int index = 0; index < 20_000; index++) {
            appendValue(
                    "trades",
                    index % 2,
                    "{\"symbol\":\"S%d\",\"id\":%d,\"ts\":%d}"
                            .formatted(index / 2 % 10, index, Simulator.START_EPOCH_MILLIS - 2000 + index / 10));
        }
        control.status = new ClusterStatus(List.of(
                new ClusterStatus.WorkerStatus("w", "w:1", 4, ClusterStatus.State.ACTIVE, false, 0, List.of())));
    }

    @Test
    void givesTheFiguresOfFullFrames() throws InterruptedException {
        assertThat(explainFigures(LONG_FRAME))
                .endsWith("580 MB of state and 10 thousand rows/s at 10 thousand events/s");
        assertThat(explainFigures(LONG_FRAME + " QUALIFY total > 5")).contains("and 0 to 10 thousand rows/s");
        assertThat(
                        explainFigures(
                                "SELECT symbol, COUNT(*) FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND) WHERE symbol < 'S4' GROUP BY symbol, window_start, window_end"))
                .contains("and 4 rows/s");

        execute("CREATE QUERY q AS " + LONG_FRAME);
        assertThat(notices)
                .anyMatch(notice -> notice.matches("query \"q\" is expected to need .* cores, 580 MB of state .*"));
        assertThat(queryRows("EXPLAIN QUERY q").get(1)).isEqualTo(explainFigures(LONG_FRAME));
    }

    @Test
    void refusesAJoinWithTooManyPairsUnlessForced() throws InterruptedException {
        String sql = SELF_JOIN.formatted("symbol").replace("'30' MINUTE", "'10' HOUR");
        logCalls.clear();
        assertThat(explainFigures(sql)).endsWith("which exceeds the 4 threads of the workers");
        assertFails("CREATE QUERY q AS " + sql, SqlState.CONFIGURATION_LIMIT_EXCEEDED, "WITH ('admission' = 'force')");
        assertThat(logCalls).doesNotContain("createTopic");

        execute("CREATE QUERY q AS " + SELF_JOIN.formatted("id"));
        assertFails("CREATE OR REPLACE QUERY q AS " + sql, SqlState.CONFIGURATION_LIMIT_EXCEEDED, " cores, ");
        execute("CREATE QUERY forced WITH ('admission' = 'force') AS " + sql);
        execute("CREATE OR REPLACE QUERY forced WITH ('max-output-rate' = '9') AS " + sql);
        assertThat(getQuery("forced").options()).doesNotContainKey("admission");
    }

    /** The join skips most of its 10 million pairs per second. */
    @Test
    void expectsLittleOfAJoinWithAnInequality() throws InterruptedException {
        assertThat(explainFigures(SELF_JOIN.formatted("symbol").replace("'30' MINUTE", "'1' SECOND")))
                .startsWith("Expected: 0.00");
    }

    @Test
    void usesTheRateOfEachStream() throws InterruptedException {
        topics.ensureTopic("news", 1);
        execute(CREATE_TRADES.replace("trades", "news"));
        String sql =
                "SELECT t.id FROM trades t JOIN news n ON t.symbol = n.symbol AND n.ts BETWEEN t.ts - INTERVAL '30' MINUTE AND t.ts";
        assertThat(explainFigures(sql)).startsWith("Expected: unknown");

        for (int index = 0; index < 1000; index++) {
            appendValue(
                    "news",
                    0,
                    "{\"symbol\":\"S%d\",\"ts\":%d}"
                            .formatted(index % 10, Simulator.START_EPOCH_MILLIS + (index - 1000) * 10_000L));
        }
        assertThat(explainFigures(sql)).endsWith("180 thousand rows/s at 10 thousand events/s");
    }

    @Test
    void refusesStateAboveTheCeilingButNotAboveItsOwnLimit() throws InterruptedException {
        execute("CREATE USER analyst PASSWORD 'secret'; ALTER USER analyst SET ('max-state' = '1 MB')");
        assertFails(
                "CREATE QUERY q AS " + LONG_FRAME,
                SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                "exceeds the 4.2 MB that 'max-state'");
        execute("CREATE QUERY q WITH ('max-state' = '1 MB') AS " + LONG_FRAME);
        assertThat(notices).anyMatch(notice -> notice.contains("exceeds the 4.2 MB"));
    }

    private String explainFigures(String sql) throws InterruptedException {
        return queryRows("EXPLAIN " + sql).get(1);
    }
}
