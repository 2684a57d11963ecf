package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.simulation.Simulator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The last rows of previews and of ranges without an end. The ID of a record is its event time in seconds. */
class OpenEndStatementsTest extends SessionFixture {
    private static final String JOIN = """
            SELECT o.ts AS t, o.id AS n FROM orders o LEFT JOIN %s f
            ON o.id = f.id AND f.ts BETWEEN o.ts AND o.ts + INTERVAL '%d' SECOND
            """;
    private static final String AS_OF_JOIN =
            "SELECT o.ts AS t, o.id AS n FROM orders o ASOF JOIN quotes q ON o.symbol = q.symbol AND o.ts >= q.ts";
    private static final String UNION = "(SELECT * FROM fills UNION ALL SELECT * FROM cancels)";

    @BeforeEach
    void createTables() throws InterruptedException {
        for (String name : List.of("orders", "fills", "cancels")) {
            topics.ensureTopic(name, 1);
            execute(CREATE_TRADES.replace("trades", name).replace("(symbol", "(id INT, symbol"));
        }
    }

    @Test
    void returnsMatchedRowsWhoseIntervalIsOpen() throws InterruptedException {
        appendRecords("orders", 1, 2, 3);
        appendRecords("fills", 1, 3);

        assertRows(JOIN.formatted("fills", 50), "1", "3");
        assertRows(JOIN.formatted("fills", 50) + "AND f.id > 1", "3");
    }

    @Test
    void omitsUnmatchedRowsBeyondALaggingRightStream() throws InterruptedException {
        appendRecords("orders", 5, 6, 20, 40);
        appendRecords("fills", 10);
        appendRecords("cancels", 50);

        assertRows(JOIN.formatted("fills", 5), "5");
        assertRows(JOIN.formatted("fills", 0), "5", "6");
        assertRows(JOIN.formatted(UNION, 5), "5");
        assertRows(JOIN.formatted("fills", 5) + "UNION ALL " + JOIN.formatted("cancels", 5), "5", "5", "6", "20", "40");
    }

    @Test
    void returnsAllUnmatchedRowsIfTheRightRangeHasEnded() throws InterruptedException {
        appendRecords("orders", 5, 40);
        appendRecords("fills", 10);

        assertRows(JOIN.formatted("fills", 5) + "AND f.ts < '2027-01-07 23:00:08'", "5", "40");
    }

    @Test
    void omitsAsOfMatchesThatALaggingStreamCanSupersede() throws InterruptedException {
        appendRecords("orders", 5, 10, 15, 20, 40);
        appendRecords("fills", 0, 10);
        String select = """
                SELECT o.ts AS t, o.id AS n FROM orders o ASOF JOIN fills f ON o.symbol = f.symbol AND o.ts %s >= f.ts""";

        assertRows(select.formatted("+ INTERVAL '5' SECOND"), "5");
        assertRows(select.formatted(""), "5", "10");
        assertRows(select.formatted("- INTERVAL '5' SECOND"), "5", "10", "15");
    }

    @Test
    void limitsEachOfTwoJoinsByItsOwnRightInput() throws InterruptedException {
        appendRecords("orders", 1, 20, 30, 40);
        appendRecords("fills", 20, 30, 50);
        appendRecords("cancels", 20);
        String canceledFills = "(SELECT f.id, f.ts FROM fills f JOIN cancels c ON f.id = c.id AND f.ts = c.ts)";

        assertRows(JOIN.formatted(canceledFills, 5), "1", "20");
        assertRows(
                JOIN.formatted("fills", 5)
                        + "LEFT JOIN cancels c ON o.id = c.id AND c.ts BETWEEN o.ts AND o.ts + INTERVAL '9' SECOND",
                "1",
                "20");
    }

    @Test
    void aggregatesTheMatchedRowsOfAnOpenInterval() throws InterruptedException {
        appendRecords("orders", 1, 2, 3);
        appendRecords("fills", 1, 3);
        String joined = JOIN.formatted("fills", 50).replace("o.ts AS t", "o.symbol, o.ts + INTERVAL '50' SECOND AS ts");

        assertRows(buildFilledCounts("(" + joined + ")", "TUMBLE", "INTERVAL '10' SECOND"), "2");
    }

    @Test
    void fillsNoWindowsBeyondALaggingBranchOfAUnion() throws InterruptedException {
        appendRecords("fills", 1, 51);
        appendRecords("cancels", 21, 22);

        assertRows(buildFilledCounts(UNION, "TUMBLE", "INTERVAL '10' SECOND"), "1", "0", "2", "1");
    }

    @Test
    void fillsNoOverlappingWindowsThatBeginAfterTheNewestRecord() throws InterruptedException {
        appendRecords("orders", 1, 25);

        assertRows(
                buildFilledCounts("orders", "CUMULATE", "INTERVAL '10' SECOND, INTERVAL '30' SECOND"), "1", "1", "2");
        assertRows(
                buildFilledCounts("orders", "HOP", "INTERVAL '5' SECOND, INTERVAL '10' SECOND"),
                "1",
                "1",
                "0",
                "0",
                "0",
                "1",
                "1");
    }

    @Test
    void omitsRowsThatARecordWithinTheLatenessCanContradict() throws InterruptedException {
        createQuotes(1, 10);
        appendRecords("orders", 5, 9, 10, 15);
        appendRecord("quotes", 0, 0);
        appendRecord("quotes", 0, 20);

        assertRows(JOIN.formatted("quotes", 0), "5", "9");
        assertRows(AS_OF_JOIN, "5", "9");
    }

    @Test
    void omitsRowsThatALaggingPartitionCanContradict() throws InterruptedException {
        createQuotes(2, 0);
        appendRecords("orders", 5, 20, 40);
        appendRecord("quotes", 0, 0);
        appendRecord("quotes", 0, 40);

        assertRows(JOIN.formatted("quotes", 1), "40");
        assertThat(notices).anyMatch(notice -> notice.contains("partition 1 has no watermark"));

        appendRecord("quotes", 1, 10);
        assertRows(JOIN.formatted("quotes", 1), "5", "40");
        assertRows(AS_OF_JOIN, "5");
        assertThat(notices).anyMatch(notice -> notice.contains("partition 1 has the watermark 2027-01-07 23:00:10"));
    }

    @Test
    void ignoresIdlePartitionsUnlessAStandingQueryRecordsTheirAdvances() throws InterruptedException {
        createQuotes(4, 0);
        execute("ALTER TABLE quotes SET ('idle-timeout' = '30 s')");
        appendRecords("orders", 5, 20, 40);
        appendRecord("quotes", 0, 0);
        appendRecord("quotes", 1, 30);
        appendRecord("quotes", 2, 50);

        assertRows(AS_OF_JOIN, "5", "20");

        execute("CREATE QUERY standing AS SELECT * FROM quotes");
        assertRows(AS_OF_JOIN);
    }

    @Test
    void startsAPreviewBeforeTheWatermarkOfTheRightStream() throws InterruptedException {
        createQuotes(1, 2000);
        for (int second = -5000; second <= 0; second++) {
            appendRecord("orders", 0, second);
            appendRecord("quotes", 0, second);
        }

        assertThat(queryRows("SELECT n FROM (%s) ORDER BY n DESC LIMIT 1".formatted(AS_OF_JOIN)))
                .containsExactly("-2001");
    }

    private void createQuotes(int partitionCount, int latenessSeconds) throws InterruptedException {
        topics.ensureTopic("quotes", partitionCount);
        execute(CREATE_TRADES
                .replace("trades", "quotes")
                .replace("(symbol", "(id INT, symbol")
                .replace("0.2", Integer.toString(latenessSeconds)));
    }

    private static String buildFilledCounts(String source, String function, String intervals) {
        return """
                WITH events AS (SELECT * FROM %s) SELECT window_start AS t, COUNT(*) AS n
                FROM %s(TABLE events, DESCRIPTOR(ts), %s, GAP_FILL => INTERVAL '1' MINUTE)
                GROUP BY symbol, window_start, window_end""".formatted(source, function, intervals);
    }

    /** Checks the column {@code n} of {@code select} in a preview, and in a range of its column {@code t}. */
    private void assertRows(String select, String... expectedRows) throws InterruptedException {
        for (String clause : List.of("LIMIT 100", "WHERE t >= '2027-01-07 00:00:00'")) {
            String statement = "SELECT n FROM (%s) %s".formatted(select, clause);
            assertThat(queryRows(statement)).as(statement).containsExactly(expectedRows);
        }
    }

    /** Appends the records, and a heartbeat that makes the time of the last one final. */
    private void appendRecords(String stream, int... seconds) {
        for (int second : seconds) {
            appendRecord(stream, 0, second);
        }
        appendHeartbeat(stream, 0, toNanos((seconds[seconds.length - 1] - 3600) * 1000L) + 1);
    }

    private void appendRecord(String stream, int partition, int second) {
        long timeMillis = Simulator.START_EPOCH_MILLIS + (second - 3600) * 1000L;
        appendValue(stream, partition, "{\"id\":%d,\"symbol\":\"A\",\"ts\":%d}".formatted(second, timeMillis));
    }
}
