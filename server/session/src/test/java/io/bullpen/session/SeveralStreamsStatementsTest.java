package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.simulation.Simulator;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SeveralStreamsStatementsTest extends SessionFixture {
    private static final String SPREADS =
            "SELECT q.bid FROM trades t ASOF LEFT JOIN quotes q ON t.symbol = q.symbol AND t.ts >= q.ts";

    @BeforeEach
    void createTables() throws InterruptedException {
        topics.ensureTopic("quotes", 1);
        execute(CREATE_TRADES);
        execute(CREATE_TRADES.replace("trades", "quotes").replace("(symbol", "(bid INT, symbol"));
    }

    @Test
    void startsAboveTheNewestRecordOfAnyStream() throws InterruptedException {
        appendTrade(1, -9_000);
        appendQuote(-3_500, 1);
        execute("CREATE QUERY spreads AS " + SPREADS);

        assertThat(getQuery("spreads").query().startNanos()).isEqualTo(toNanos(-3_000));
        assertThat(queryRows("DESCRIBE spreads"))
                .contains(
                        "start|partition 0 of quotes|offset 1, watermark 2027-01-07 23:59:56.3",
                        "start|partition 1 of trades|offset 1, watermark 2027-01-07 23:59:50.8");
    }

    @Test
    void startsBeforeAFutureRecordThatTheOtherDataflowHasNotRead() throws InterruptedException {
        topics.useCreateTime("quotes");
        execute("CREATE QUERY bids AS SELECT bid FROM quotes");
        appendQuote(-2_000, 1);
        long futureMillis = Simulator.START_EPOCH_MILLIS + 3_000_000;
        topics.appendRecord(
                new LogPartition("quotes", 0),
                futureMillis,
                null,
                ByteSlice.ofUtf8("{\"symbol\":\"A\",\"ts\":%d}".formatted(futureMillis)),
                Map.of());
        appendQuote(-1_000, 2);
        execute("CREATE QUERY spreads AS " + SPREADS);

        assertThat(getDataflow("spreads").startPoints()).contains(new SourcePoint(0, 1, toNanos(-2_200)));
    }

    @Test
    void previewsTheTimesThatAllStreamsHave() throws InterruptedException {
        appendTrade(0, -50_000);
        for (int bid = 0; bid < 6000; bid++) {
            appendQuote(-60_000 + 10L * bid, bid);
        }

        assertThat(queryRows(SPREADS + " LIMIT 5")).containsExactly("1000");
        assertThat(notices.get(notices.size() - 2)).startsWith("the preview reads \"quotes\" and \"trades\"");
        assertThat(notices.getLast()).endsWith("partition 0 has the watermark 2027-01-07 23:59:59.79");
    }

    @Test
    void previewsAUnionInEventOrder() throws InterruptedException {
        appendQuote(-3_000, 1);
        appendQuote(-2_000, 2);
        appendTrade(1, -2_000);

        assertThat(queryRows("SELECT 0 AS bid FROM trades UNION ALL SELECT bid FROM quotes LIMIT 5"))
                .containsExactly("1", "0", "2");
    }

    @Test
    void previewsAnUnmatchedRowOnceTheWatermarkPassesItsInterval() throws InterruptedException {
        String preview = """
                SELECT t.symbol, q.bid FROM trades t LEFT JOIN quotes q
                ON t.symbol = q.symbol AND q.ts BETWEEN t.ts AND t.ts + INTERVAL '1' HOUR LIMIT 5""";
        appendTrade(0, -3_602_000);
        appendTrade(0, -1_000);
        appendQuote("B", -1_800, 1);
        assertThat(queryRows(preview)).isEmpty();

        appendQuote("B", -1_799, 2);
        assertThat(queryRows(preview)).containsExactly("A|NULL");
    }

    @Test
    void refusesAUnionOfStoredRows() throws InterruptedException {
        execute(CREATE_SYMBOLS);

        assertFails(
                "SELECT symbol FROM trades UNION ALL SELECT symbol FROM symbols LIMIT 5",
                SqlState.FEATURE_NOT_SUPPORTED,
                "stream");
    }

    private void appendQuote(long relativeMillis, int bid) {
        appendQuote("A", relativeMillis, bid);
    }

    private void appendQuote(String symbol, long relativeMillis, int bid) {
        appendValue(
                "quotes",
                0,
                "{\"symbol\":\"%s\",\"bid\":%d,\"ts\":%d}"
                        .formatted(symbol, bid, Simulator.START_EPOCH_MILLIS + relativeMillis));
    }
}
