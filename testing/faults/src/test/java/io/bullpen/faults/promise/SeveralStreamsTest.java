package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.environment.log.LogPartition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The query {@code spreads} joins {@code events} to {@code quotes}, and is the first to read either. */
class SeveralStreamsTest extends SeveralStreamsFixture {
    @Test
    void namesTheStreamInAnErrorRecord() {
        execute("CREATE QUERY failing AS " + SPREADS + " AND 1 / (q.bid - q.bid) > 0 WHERE CAST(e.name AS INT) > 0");
        runBothFeeds(5000);

        assertThat(readRecords("bullpen.errors", record -> record.getValue().decodeUtf8()))
                .map(error -> error.replaceAll(".*\"reason\":\"([^\"]*).*\"table\":\"([^\"]*).*", "$2: $1"))
                .containsOnly("quotes: division by zero", "events: invalid cast");
        assertOutputEqualsReference();
    }

    @Test
    void mergesIntoAPrimaryThatHasNeitherQueriesNorSideOutputs() {
        runBothFeeds(3000);
        execute("CREATE QUERY recent AS " + TOTALS);
        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        execute("DROP QUERY recent");
        runBothFeeds(10_000);

        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    @Test
    void advancesAnIdleStreamThatHasNeverHadARecord() {
        execute("ALTER TABLE quotes SET ('idle-timeout' = '1 s')");
        runFeed(8000);

        assertOutputIsCurrent("spreads");
        assertOutputEqualsReference();
    }

    @Test
    void keepsOldQuotesThroughAReplacement() {
        appendQuote(0, "rare", 0);
        runBothFeeds(5000);
        execute("CREATE OR REPLACE QUERY spreads AS " + SPREADS.replace(">=", ">"));
        runBothFeeds(15_000);
        appendEvent(0, "rare", 0);
        runBothFeeds(3000);

        assertThat(readResults("spreads"))
                .filteredOn(row -> row.contains("rare"))
                .singleElement()
                .asString()
                .doesNotContain("null");
        assertOutputEqualsReference();
        assertThatThrownBy(() -> execute("CREATE OR REPLACE QUERY spreads AS " + TOTALS))
                .hasMessageContaining("from events and quotes to events");
    }

    @ParameterizedTest
    @ValueSource(strings = {"events", "quotes"})
    void resumesEveryFailedQueryAfterOneTopicWasReplaced(String table) {
        execute("CREATE QUERY totals AS " + TOTALS);
        execute("CREATE QUERY bids AS SELECT bid FROM quotes");
        runBothFeeds(5000);
        log.deleteTopic("quotes");
        log.ensureTopic("quotes", 3);
        runBothFeeds(10_000);
        assertThat(getState("spreads")).isEqualTo("failed");
        assertOutputIsCurrent("totals");
        assertThat(countRecords("bullpen.late.events")).isEqualTo(2);

        execute("ALTER TABLE %s RESUME AFTER GAP".formatted(table));
        runBothFeeds(MAX_FUTURE_SKEW_MILLIS + 10_000);

        List.of("spreads", "bids", "totals").forEach(this::assertOutputIsCurrent);
        assertThat(countRecords("bullpen.late.events")).isEqualTo(3);
        assertThat(countRecords("bullpen.late.quotes")).isEqualTo(3);
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(strings = {"events", "quotes"})
    void refusesANewDataflowOnlyOnTheStreamWhoseTruncationHasFailedAJoin(String truncatedTable) {
        runBothFeeds(10_000);
        cluster.getProcess("worker").kill();
        log.truncateRecords(new LogPartition(truncatedTable, 0), 10);
        for (int index = 0; index < 300; index++) {
            appendEvent(0, "new", 0);
        }
        cluster.restartNode("worker");
        runBothFeeds(15_000);
        assertThat(getState("spreads")).isEqualTo("failed");
        String statement =
                "CREATE QUERY names WITH ('start' = '2027-01-08 00:00:12') AS SELECT name FROM events WHERE name = 'new'";

        if (truncatedTable.equals("events")) {
            assertThatThrownBy(() -> execute(statement)).hasMessageContaining("RESUME AFTER GAP");
            execute("ALTER TABLE events RESUME AFTER GAP");
        }
        execute(statement);
        runBothFeeds(10_000);

        assertThat(readResults("names")).hasSize(300);
    }
}
