package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.simulation.Simulator;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayStatementsTest extends SessionFixture {
    /** 2027-01-07 00:00:00, a day before the Kafka timestamps. */
    private static final long ORIGIN_MILLIS = -86_400_000;

    private static final String COUNTS =
            "SELECT symbol, window_start, COUNT(*) AS n FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY symbol, window_start, window_end";

    @BeforeEach
    void createTable() throws InterruptedException {
        execute(CREATE_TRADES);
    }

    @Test
    void returnsEveryRowOfAnOldRangeInTimeOrder() throws InterruptedException {
        for (int second = 0; second < 6000; second++) {
            appendSeconds(second % 2, second);
        }
        assertThat(queryRows(selectSeconds(10, 33)))
                .isEqualTo(
                        IntStream.rangeClosed(10, 33).mapToObj(String::valueOf).toList());
        assertThat(queryRows(selectSeconds(10, 33) + " ORDER BY ts DESC LIMIT 2"))
                .containsExactly("33", "32");
        assertThat(queryRows(selectSeconds(33, 10))).isEmpty();
        assertThat(notices).isEmpty();
        assertThat(queryRows("SELECT ts FROM trades WHERE ts > '2027-01-07 00:00:09'"))
                .hasSize(5990);
        assertThat(notices).singleElement().asString().contains("not final");
        assertReadersClosed();
    }

    @Test
    void omitsRecordsThatADistantRecordOrAnAdvanceMadeLate() throws InterruptedException {
        appendSeconds(0, 11, 20);
        IntStream.range(0, 3000).forEach(index -> appendTrade(0, ORIGIN_MILLIS + 5L * index));
        appendSeconds(0, 21, 50);
        appendSeconds(1, 12);
        execute("ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '2027-01-07 00:00:15' PARTITION 1");
        appendSeconds(1, 14, 15, 50);
        assertThat(queryRows(selectSeconds(10, 30))).containsExactly("11", "12", "15", "20", "21");
    }

    @Test
    void failsUntilTheWatermarkHasPassedTheRange() throws InterruptedException {
        appendSeconds(0, 10, 50);
        assertThatThrownBy(() -> queryRows(selectSeconds(10, 30)))
                .hasMessageContainingAll("not final", "partition 1 has no watermark");
        execute("ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '2027-01-07 00:00:30'");
        assertThatThrownBy(() -> queryRows(selectSeconds(10, 30)))
                .hasMessageContaining("partition 1 has the watermark 2027-01-07 00:00:30");
        assertThat(queryRows(selectSeconds(10, 29))).containsExactly("10");
        assertThat(queryRows(COUNTS + " HAVING window_start <= '2027-01-07 00:00:20'", "n"))
                .containsExactly("1");
        assertReadersClosed();
    }

    @Test
    void refusesARangeThatRetentionHasCut() throws InterruptedException {
        appendSeconds(0, 10, 20, 30, 50);
        appendSeconds(1, 50);
        execute("CREATE QUERY q WITH ('start' = 'earliest') AS SELECT ts, COUNT(*) OVER (ORDER BY ts) FROM trades");
        log.deleteRecords(new LogPartition("trades", 0), 1).join();
        execute("CREATE QUERY after_retention WITH ('start' = 'earliest') AS SELECT ts FROM trades");
        assertFails(
                selectSeconds(5, 30),
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "retention has removed the offsets below 1 of partition 0");
        assertFails(selectSeconds(21, 30), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "neither a standing query");
        assertThatThrownBy(() -> queryRows("EXPLAIN RESULT OF q WHERE ts = '2027-01-07 00:00:30'"))
                .hasMessageContaining("from the beginning, but retention");
    }

    @Test
    void previewsTheNewestRowsBesideAnEmptyBranch() throws InterruptedException {
        for (int second = 0; second < 6000; second++) {
            appendSeconds(second % 2, second);
        }

        assertThat(queryRows(
                        "SELECT ts FROM (SELECT * FROM trades UNION ALL SELECT * FROM trades WHERE 'a' = 'b') LIMIT 1"))
                .as("first previewed second")
                .isEqualTo(queryRows("SELECT ts FROM trades LIMIT 1"));
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 0})
    void returnsARangeOfRecordsWithoutATimestamp(long timestampMillis) throws InterruptedException {
        topics.useCreateTime("trades");
        for (int second = 0; second < 200; second += 10) {
            String value = "{\"symbol\":\"A\",\"ts\":%d}"
                    .formatted(Simulator.START_EPOCH_MILLIS + ORIGIN_MILLIS + second * 1000L);
            topics.appendRecord(
                    new LogPartition("trades", second / 10 % 2),
                    timestampMillis,
                    null,
                    ByteSlice.ofUtf8(value),
                    Map.of());
        }

        assertThat(queryRows(selectSeconds(11, 40))).containsExactly("20", "30", "40");
    }

    @Test
    void returnsARecentRangeAfterOldRecordsHaveExpired() throws InterruptedException {
        topics.declareRetention("trades", 100 * 60_000 - ORIGIN_MILLIS);
        assertRecentRangeIsReturned();
    }

    @Test
    @ExpectedFailure(bug = "N48", message = "neither a standing query")
    void returnsARecentRangeAfterOldRecordsWereDeleted() throws InterruptedException {
        assertRecentRangeIsReturned();
    }

    private void assertRecentRangeIsReturned() throws InterruptedException {
        topics.useCreateTime("trades");
        for (int minute = 0; minute < 400; minute++) {
            long millis = Simulator.START_EPOCH_MILLIS + ORIGIN_MILLIS + (minute - 200) * 60_000L;
            String value = "{\"symbol\":\"A\",\"ts\":%d}".formatted(millis);
            topics.appendRecord(
                    new LogPartition("trades", minute % 2), millis, null, ByteSlice.ofUtf8(value), Map.of());
        }
        log.deleteRecords(new LogPartition("trades", 0), 1).join();

        assertThat(queryRows(selectSeconds(0, 59))).containsExactly("0");
    }

    @Test
    void explainsAFullRowsFrameAfterRetention() throws InterruptedException {
        execute("CREATE QUERY q AS SELECT ts, COUNT(*) OVER (ORDER BY ts ROWS 1 PRECEDING) FROM trades");
        appendSeconds(0, 10, 20, 35, 40, 50);
        markSecondRecord();
        appendSeconds(1, 50);
        log.deleteRecords(new LogPartition("trades", 0), 1).join();
        assertThat(queryRows("EXPLAIN RESULT OF q WHERE ts = '2027-01-07 00:00:40'", "offset"))
                .containsExactly("2", "3");
    }

    @Test
    void seeksToAMark() throws InterruptedException {
        appendSeconds(0, 10, 30, 50);
        appendSeconds(1, 50);
        markSecondRecord();
        log.deleteRecords(new LogPartition("trades", 0), 1).join();
        assertThat(queryRows(selectSeconds(11, 40))).containsExactly("30");
        assertThat(notices).isEmpty();
        assertFails(
                selectSeconds(10, 40), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "complete from 2027-01-07 00:00:11");
    }

    @Test
    void seeksByKafkaTimestampAndStopsAfterTheRange() throws InterruptedException {
        topics.useCreateTime("trades");
        for (int minute = 0; minute < 400; minute++) {
            long millis = Simulator.START_EPOCH_MILLIS + ORIGIN_MILLIS + (minute - 200) * 60_000L;
            String value = "{\"symbol\":\"%s\",\"ts\":%d}".formatted("A".repeat(50_000), millis);
            topics.appendRecord(
                    new LogPartition("trades", minute % 2), millis, null, ByteSlice.ofUtf8(value), Map.of());
        }
        logCalls.clear();
        assertThat(queryRows(selectSeconds(0, 59))).containsExactly("0");
        assertThat(Collections.frequency(logCalls, "fetch")).isLessThan(4);
    }

    @Test
    void explainsAResultByTheVersionThatWroteIt() throws InterruptedException {
        execute("CREATE QUERY q AS " + COUNTS);
        appendSeconds(0, 1, 2, 11, 12, 3, 50);
        appendSeconds(1, 50);
        commitLateRecord("trades", 0, 4, ORIGIN_MILLIS + 3000);
        QueryEntry first = getQuery("q");
        long cutNanos = toNanos(ORIGIN_MILLIS + 10_000);
        control.earliestCutsByDataflow.put(first.dataflowId(), cutNanos);
        execute("CREATE OR REPLACE QUERY q AS " + COUNTS.replace("GROUP BY", "WHERE SECOND(ts) % 2 = 0 GROUP BY"));
        assertThat(getQuery("q").outputStartNanos()).isEqualTo(cutNanos);
        assertThat(queryRows("EXPLAIN RESULT OF q WHERE window_start = '2027-01-07 00:00:10'"))
                .containsExactly(
                        "used|trades|0|3|2027-01-07 00:00:12|{\"symbol\":\"A\",\"ts\":\"2027-01-07 00:00:12\"}");
        assertThat(queryRows("EXPLAIN RESULT OF q WHERE bullpen_time < '2027-01-07 00:00:20'", "outcome", "offset"))
                .containsExactly("used|0", "used|1", "late|4", "used|3");
        assertThat(notices.getLast()).isEqualTo("results that satisfy the condition: 2");
        assertFails("EXPLAIN RESULT OF q WHERE symbol = 'A'", SqlState.FEATURE_NOT_SUPPORTED, "no last time");
    }

    @Test
    void explainsTheElementsOfAnArray() throws InterruptedException {
        topics.ensureTopic("orders", 1);
        execute(CREATE_TRADES.replace("trades", "orders").replace("WATERMARK", "sizes ARRAY<INT>, WATERMARK"));
        execute("CREATE QUERY q AS SELECT n FROM orders CROSS JOIN UNNEST(sizes) AS s (n) WHERE n > 1");
        for (String sizes : List.of("[1]", "[2, 1, 3]", "[]", "[4]")) {
            appendValue("orders", 0, "{\"symbol\":\"A\",\"ts\":\"2027-01-07 00:00:01\",\"sizes\":%s}".formatted(sizes));
        }
        execute("ALTER TABLE orders ADVANCE WATERMARK TO TIMESTAMP '2027-01-07 00:00:02'");
        assertThat(queryRows("EXPLAIN RESULT OF q WHERE bullpen_time = '2027-01-07 00:00:01'", "offset"))
                .containsExactly("1", "1", "3");
    }

    @Test
    void comparesAProposedDefinitionAndStoresNothing() throws InterruptedException {
        execute("CREATE QUERY q AS " + COUNTS + " HAVING COUNT(*) < 3");
        appendSeconds(0, 2, 11, 12, 21, 32, 34, 36, 50);
        appendSeconds(1, 50);
        Catalog before = control.catalog;
        String proposed =
                COUNTS.replace("GROUP BY", "WHERE SECOND(ts) % 2 = 0 GROUP BY").replace("window_start, COUNT", "COUNT");
        execute("BEGIN READ ONLY");
        assertThat(queryRows("COMPARE QUERY q WITH (" + proposed + ") WHERE bullpen_time < '2027-01-07 00:00:40'"))
                .containsExactly(
                        "changed|2027-01-07 00:00:19.999999999|n|{\"symbol\":\"A\",\"window_start\":\"2027-01-07 00:00:10\",\"n\":2}|{\"symbol\":\"A\",\"n\":1}",
                        "removed|2027-01-07 00:00:29.999999999|NULL|{\"symbol\":\"A\",\"window_start\":\"2027-01-07 00:00:20\",\"n\":1}|NULL",
                        "added|2027-01-07 00:00:39.999999999|NULL|NULL|{\"symbol\":\"A\",\"n\":3}");
        assertThat(notices)
                .endsWith(
                        "columns that only one definition has are not compared: window_start",
                        "results that are equal: 1");
        assertThat(control.catalog).isSameAs(before);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT ts FROM trades", "EXPLAIN RESULT OF q", "COMPARE QUERY q WITH (SELECT * FROM trades)"})
    void releasesItsReadersWhenCanceled(String statement) throws InterruptedException {
        execute("CREATE QUERY q AS SELECT ts FROM trades");
        appendSeconds(0, 1, 50);
        appendSeconds(1, 50);
        execute("DECLARE c CURSOR FOR " + statement + " WHERE ts < '2027-01-07 00:00:40'");
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> queryRows("FETCH c")).isInstanceOf(InterruptedException.class);
        assertReadersClosed();
    }

    /** Records the point after a first record at 10 s in partition 0. */
    private void markSecondRecord() {
        var point = new SourcePoint(0, 1, toNanos(ORIGIN_MILLIS + 9800), new RecordCounts(1, 0, 0));
        control.applyChanges(List.of(new CatalogChange.AddMark(
                "trades", new ReplayMark(0, toNanos(ORIGIN_MILLIS + 11_000), List.of(point)), List.of(0L, 0L))));
    }

    private void assertReadersClosed() {
        assertThat(Collections.frequency(logCalls, "close")).isEqualTo(Collections.frequency(logCalls, "openReader"));
    }

    private void appendSeconds(int partition, int... seconds) {
        for (int second : seconds) {
            appendTrade(partition, ORIGIN_MILLIS + 1000L * second);
        }
    }

    private static String selectSeconds(int first, int last) {
        return "SELECT SECOND(ts) FROM trades WHERE ts BETWEEN '2027-01-07 00:00:%02d' AND '2027-01-07 00:00:%02d'"
                .formatted(first, last);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DECIMAL(20, 2)", "DOUBLE"})
    void comparesNumbersOfDifferentTypesByValue(String type) throws InterruptedException {
        execute("CREATE QUERY q AS " + COUNTS);
        appendSeconds(0, 2, 50);
        appendSeconds(1, 50);
        String proposed = COUNTS.replace("COUNT(*)", "CAST(COUNT(*) AS %s)".formatted(type));
        assertThat(queryRows("COMPARE QUERY q WITH (" + proposed + ") WHERE bullpen_time < '2027-01-07 00:00:40'"))
                .isEmpty();
        assertThat(notices).endsWith("results that are equal: 1");
    }
}
