package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.TypeKind;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.session.read.CommittedRows;
import io.bullpen.session.read.QueryPreview;
import io.bullpen.simulation.Simulator;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A preview or a time range returns every row that it asks for, or fails. */
class CompleteAnswersTest extends SessionFixture {
    /** 2027-01-07 00:00:00, a day before the simulation's clock. */
    private static final long ORIGIN_MILLIS = -86_400_000;

    private static final String COUNTS =
            "SELECT window_start, COUNT(*) AS n FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_start, window_end LIMIT 1000";

    @BeforeEach
    void createTable() throws InterruptedException {
        execute(CREATE_TRADES);
    }

    @Test
    void refusesAnOpenRangeWhoseRowsATransactionHides() {
        topics.appendTransaction(new LogPartition("trades", 0), ByteSlice.EMPTY, 3_600_000, true);
        appendTrade(0, ORIGIN_MILLIS);
        assertThatThrownBy(() -> queryRows("SELECT ts FROM trades WHERE ts >= '2027-01-07'"))
                .hasMessageContainingAll("open transaction", "partition 0");
    }

    @Test
    void previewsAllOfAPartitionWhileAnotherHasAnOpenTransaction() throws InterruptedException {
        topics.appendTransaction(new LogPartition("trades", 0), ByteSlice.EMPTY, 3_600_000, true);
        for (int index = 0; index < 20_000; index++) {
            appendValue("trades", 1, "{\"symbol\":\"%s\",\"ts\":\"2027-01-07 00:00:00\"}".formatted("A".repeat(1000)));
        }
        assertThat(queryRows(COUNTS, "n")).containsExactly("20000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM_UTC_TIMESTAMP(ts, 'America/New_York') BETWEEN '2027-01-06 19:00:10' AND '2027-01-06 19:00:20'",
                "(:first IS NULL OR ts >= :first) AND (:last IS NULL OR ts <= :last)",
                "1 = 0 OR ts BETWEEN :first AND :last",
                "(ts BETWEEN :first AND :last) IS TRUE",
                "ts BETWEEN COALESCE(:first, ts) AND COALESCE(NULL, :last, ts)",
                "CASE WHEN :first IS NULL THEN TRUE ELSE ts BETWEEN :first AND :last END",
                "CASE WHEN ts < :first THEN FALSE WHEN ts <= :last THEN TRUE END"
            })
    void derivesARangeFromAnIndirectBound(String condition) throws InterruptedException {
        appendTrades(0, 6000);
        appendTrade(1, ORIGIN_MILLIS + 60_000);
        assertThat(queryRows("SELECT ts FROM trades WHERE %s LIMIT 5000".formatted(bindTimes(condition))))
                .hasSize(1001);
    }

    @Test
    void selectsBothOccurrencesOfARepeatedLocalTime() throws InterruptedException {
        for (int hour = 3; hour < 10; hour++) {
            appendValue("trades", hour % 2, "{\"symbol\":\"A\",\"ts\":\"2026-11-01 0%d:30:00\"}".formatted(hour));
        }
        assertThat(
                        queryRows(
                                "SELECT HOUR(ts) FROM trades WHERE FROM_UTC_TIMESTAMP(ts, 'America/New_York') = '2026-11-01 01:30:00'"))
                .containsExactly("5", "6");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "trades WHERE symbol = 'B' OR ts < :last",
                "trades WHERE ts NOT BETWEEN :first AND :last",
                "trades WHERE TIMESTAMPDIFF(SECOND, ts, :last) > 0",
                "trades WHERE GREATEST(ts, :first) > ts",
                "(SELECT DATE_FORMAT(ts, 'HH:mm') AS label FROM trades) WHERE label = '00:00'",
                "TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_start, window_end HAVING MAX(ts) < :last",
                "trades a JOIN trades b ON a.symbol = b.symbol AND b.ts BETWEEN a.ts - INTERVAL '1' SECOND AND a.ts AND (a.ts < :last OR b.symbol = 'B')"
            })
    void refusesToPreviewATimeConditionWithoutARange(String source) {
        assertFails(
                "SELECT 1 FROM %s LIMIT 10".formatted(bindTimes(source)),
                SqlState.FEATURE_NOT_SUPPORTED,
                "no time range");
    }

    @Test
    void previewsAComparisonOfTwoEventTimes() throws InterruptedException {
        appendTrades(0, 3);
        assertThat(
                        queryRows(
                                "SELECT ts FROM trades WHERE ts IS NOT NULL QUALIFY ts > LAG(ts) OVER (ORDER BY ts) + INTERVAL '0.005' SECOND LIMIT 10"))
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 5000})
    void previewsEveryWindowAfterItsStartDespiteLateRecords(int lateCount) throws InterruptedException {
        appendTrades(0, 5050);
        for (int index = 0; index < lateCount; index++) {
            appendTrade(0, ORIGIN_MILLIS + 30_000);
        }
        appendTrades(5050, 6000);
        assertThat(queryRows(COUNTS, "n")).hasSize(29).containsOnly("100");
        assertThat(notices.getLast()).contains("from 2027-01-07 00:00:30.2");
    }

    @Test
    void refusesAPreviewWithoutAKnownWatermarkWithinItsRecordLimit() {
        appendTrades(0, 6000);
        var query = QueryTranslator.translateSelect(
                new SqlText(COUNTS, 0), CommittedRows.listRelations(control.catalog), Map.of(), Instant.EPOCH);
        assertThatThrownBy(() ->
                        new QueryPreview(log, control, Namespace.DEFAULT, query.plan(), 125, toNanos(0), notices::add))
                .hasMessageContaining("more than 2000 records");
    }

    /** Offset 0 has a row of the range, and offset 1 is late. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesARangeWithRemovedRowsBeforeALateRecord(boolean usesCreateTime) {
        if (usesCreateTime) {
            topics.useCreateTime("trades");
        }
        for (int second : new int[] {12, -300, 15, 50}) {
            long millis = Simulator.START_EPOCH_MILLIS + ORIGIN_MILLIS + 1000L * second;
            ByteSlice trade = ByteSlice.ofUtf8("{\"symbol\":\"A\",\"ts\":%d}".formatted(millis));
            topics.appendRecord(
                    new LogPartition("trades", 0),
                    usesCreateTime ? millis : simulator.getEpochMillis(),
                    null,
                    trade,
                    Map.of());
        }
        appendTrade(1, ORIGIN_MILLIS + 60_000);
        log.deleteRecords(new LogPartition("trades", 0), 1).join();
        assertFails(
                bindTimes("SELECT ts FROM trades WHERE ts BETWEEN :first AND :last"),
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "retention");
    }

    /** Appends a trade every 10 ms to partition 0. */
    private void appendTrades(int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            appendTrade(0, ORIGIN_MILLIS + 10L * index);
        }
    }

    private static String bindTimes(String sql) {
        return sql.replace(":first", "TIMESTAMP '2027-01-07 00:00:10'")
                .replace(":last", "TIMESTAMP '2027-01-07 00:00:20'");
    }

    @Test
    void refusesARangeWithACompactedRecord() {
        appendTrades(0, 3000);
        appendTrade(1, ORIGIN_MILLIS + 60_000);
        topics.compactRecord(new LogPartition("trades", 0), 1500);
        assertThatThrownBy(() -> queryRows(bindTimes("SELECT ts FROM trades WHERE ts BETWEEN :first AND :last")))
                .hasMessageContaining("compaction");
    }

    @Test
    void refusesARangeFromBeforeTheTopicWasCreatedAgain() throws InterruptedException {
        appendTrades(0, 3000);
        execute("CREATE QUERY q WITH ('start' = 'earliest') AS SELECT ts FROM trades");
        topics.deleteTopic("trades");
        topics.ensureTopic("trades", 2);
        failAndResumeAfterGap("q");
        appendTrade(0, 0);
        appendTrade(1, 0);
        String range = bindTimes(" WHERE ts BETWEEN :first AND :last");
        assertThatThrownBy(() -> queryRows("SELECT ts FROM trades" + range))
                .hasMessageContaining("replaced or truncated");
        for (String statement : List.of("EXPLAIN RESULT OF q", "COMPARE QUERY q WITH (SELECT ts FROM trades)")) {
            assertThatThrownBy(() -> queryRows(statement + range)).hasMessageContaining("resumed after a gap");
        }
        assertThat(queryRows("SELECT ts FROM trades WHERE ts > '2027-01-09'")).isEmpty();
    }

    @Test
    void previewsUnframedRecordsWithoutARegistryRequestForEach() throws InterruptedException {
        topics.ensureTopic("quotes", 1);
        topics.getRegistry().registerSchema("quotes-value", """
                {"type":"record","name":"T","fields":[{"name":"symbol","type":"string"},
                 {"name":"ts","type":{"type":"long","logicalType":"timestamp-millis"}}]}""");
        execute(CREATE_TRADES
                .replace("trades", "quotes")
                .replace("'json'", "'avro-confluent', 'schema-registry-url' = 'http://localhost'"));
        for (int index = 0; index < 1000; index++) {
            appendValue("quotes", 0, "\0\16\0%c%c".formatted(index / 100, index % 100));
        }
        appendValue("quotes", 0, "\0\0\0\0\1\2A\2");
        List<Integer> requestedIds = new ArrayList<>();
        topics.getRegistry().hideIds(id -> requestedIds.add(id) && id > 1);

        assertThat(queryRows("SELECT symbol FROM quotes LIMIT 10")).containsExactly("A");
        assertThat(requestedIds.size()).as("registry requests").isLessThan(100);
    }

    @Test
    void asksTheRegistryAgainBeforeOmittingARecord() throws InterruptedException {
        topics.ensureTopic("quotes", 1);
        execute(CREATE_TRADES
                .replace("trades", "quotes")
                .replace("'json'", "'avro-confluent', 'schema-registry-url' = 'http://localhost'"));
        appendValue("quotes", 0, "\0\0\0\0\1\2A\2");
        logCalls.clear();
        logCallListener = () -> {
            if (Collections.frequency(logCalls, "getRegistryTransport") == 2) {
                topics.getRegistry().registerSchema("quotes-value", """
                        {"type":"record","name":"T","fields":[{"name":"symbol","type":"string"},
                         {"name":"ts","type":{"type":"long","logicalType":"timestamp-millis"}}]}""");
            }
        };
        assertThat(queryRows("SELECT symbol FROM quotes WHERE ts > '1970-01-01'"))
                .containsExactly("A");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1 / (SECOND(ts) - 15) FROM trades WHERE ts BETWEEN :first AND :last",
                "SELECT SUM(1 / (SECOND(ts) - 9)) OVER (ORDER BY ts ROWS 5 PRECEDING) FROM trades QUALIFY ts BETWEEN :first AND :last",
                "SELECT SUM(1 / (SECOND(ts) - 29)) FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '2' SECOND) GROUP BY window_start, window_end LIMIT 100"
            })
    void failsIfAnEvaluationErrorWouldRemoveARow(String sql) {
        appendTrades(0, 3000);
        appendTrade(1, ORIGIN_MILLIS + 30_000);
        assertThatThrownBy(() -> queryRows(bindTimes(sql))).hasMessageContainingAll("division by zero", "offset");
    }

    /** The errors are in later rows, or in frames that lack their history because no selected row needs it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ts FROM trades WHERE 1 / (SECOND(ts) - 21) < 5",
                "SELECT ts, 1 / (COUNT(*) OVER (ORDER BY ts ROWS 5 PRECEDING) - 1) AS n FROM trades",
                "SELECT ts FROM trades QUALIFY 1 / (COUNT(*) OVER (ORDER BY ts RANGE INTERVAL '1' SECOND PRECEDING) - 1) < 5",
                "SELECT ts, SUM(1 / (n - 1)) OVER (ORDER BY ts RANGE INTERVAL '1' SECOND PRECEDING) AS total FROM (SELECT ts, COUNT(*) OVER (ORDER BY ts RANGE INTERVAL '1' SECOND PRECEDING) AS n FROM trades)"
            })
    void ignoresEvaluationErrorsOutsideTheRange(String sql) throws InterruptedException {
        appendTrades(0, 3000);
        appendTrade(1, ORIGIN_MILLIS + 30_000);
        assertThat(queryRows(bindTimes("SELECT * FROM (" + sql + ") WHERE ts BETWEEN :first AND :last")))
                .hasSize(1001);
        assertThat(notices).isEmpty();
    }

    @Test
    void previewsATopicThatWasCreatedAgain() throws InterruptedException {
        execute("ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '2027-01-07 12:00:00'");
        topics.deleteTopic("trades");
        topics.ensureTopic("trades", 3);
        appendTrades(0, 3);
        assertThat(queryRows("SELECT ts FROM trades LIMIT 10")).hasSize(3);
        assertFails(
                "SELECT ts FROM trades WHERE ts > '2027-01-01'",
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "created again");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM q", "SUBSCRIBE q FROM EARLIEST"})
    void readsResultsWhoseOldestExpireAsTheStatementStarts(String sql) throws InterruptedException {
        execute("CREATE QUERY q WITH ('partitions' = 1) AS SELECT symbol FROM trades");
        appendValue("bullpen.results.q", 0, "{\"symbol\":\"A\"}");
        logCalls.clear();
        logCallListener = () -> {
            if (logCalls.contains("fetch")) {
                logCallListener = () -> {};
                topics.expireRecords("bullpen.results.q");
                appendValue("bullpen.results.q", 0, "{\"symbol\":\"B\"}");
            }
        };
        execute("DECLARE c CURSOR FOR " + sql);
        assertThat(queryRows("FETCH ALL FROM c", "symbol")).containsExactly("B");
    }

    @Test
    void startsAtARecentCheckpointAfterRetentionHasPassedTheMarks() throws InterruptedException {
        execute("CREATE QUERY q WITH ('start' = 'earliest') AS SELECT ts FROM trades");
        appendTrades(0, 3000);
        appendTrade(1, ORIGIN_MILLIS + 30_000);
        log.deleteRecords(new LogPartition("trades", 0), 400).join();
        String range = bindTimes("SELECT ts FROM trades WHERE ts BETWEEN :first AND :last");
        assertFails(range, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "retention");

        var point = new SourcePoint(0, 500, toNanos(ORIGIN_MILLIS + 4790), new RecordCounts(500, 0, 0));
        control.getRecentOffsets()
                .addMark(
                        "trades", new ReplayMark(getDataflow("q").id(), toNanos(ORIGIN_MILLIS + 5000), List.of(point)));

        assertThat(queryRows(range)).hasSize(1001);
    }

    @Test
    void returnsARangeThatBeginsAfterTheArrivalOfTheRemovedRecords() throws InterruptedException {
        topics.useCreateTime("trades");
        appendTrades(0, 10);
        control.getRecentOffsets()
                .addSample(
                        control.catalog.getStream("trades"),
                        toNanos(ORIGIN_MILLIS + 100),
                        log.listOffsets("trades").join());
        appendTrades(6100, 6200);
        log.deleteRecords(new LogPartition("trades", 0), 10).join();
        String range = "SELECT ts FROM trades WHERE ts >= '2027-01-07 00:01:01'";

        assertThat(queryRows(range)).hasSize(100);
        assertFails(range.replace("01:01", "01:00"), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "retention");
        log.deleteRecords(new LogPartition("trades", 0), 11).join();
        assertFails(range, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "retention");
    }

    @Test
    void refusesAPreviewWhoseAggregateFiltersByTime() {
        assertFails(
                COUNTS.replace("LIMIT", "HAVING COUNT(*) FILTER (WHERE ts < '2027-01-07 00:00:10') > 0 LIMIT"),
                SqlState.FEATURE_NOT_SUPPORTED,
                "no time range");
    }

    @Test
    void refusesToSortByAnAliasOfTwoExpressions() throws InterruptedException {
        execute("CREATE TABLE numbers (n INT PRIMARY KEY); INSERT INTO numbers VALUES (1), (2)");

        for (String term : List.of("z + 0", "z")) {
            assertFails("SELECT n AS z, -n AS z FROM numbers ORDER BY " + term, SqlState.AMBIGUOUS_COLUMN, "\"z\"");
        }
        assertThat(queryRows("SELECT -n AS z, -n AS z FROM numbers ORDER BY z + 0"))
                .isEqualTo(queryRows("SELECT -n, -n FROM numbers ORDER BY 1"));
        assertThat(queryRows("SELECT -n AS n, 0 AS n FROM numbers ORDER BY n + 0"))
                .isEqualTo(queryRows("SELECT -n, 0 FROM numbers ORDER BY 1 DESC"));
    }

    @Test
    void keepsTheTimeOfAParameterThatALaterUseCastsToADate() {
        var parameters = new StatementParameters(ReadAccess.ofAdministrator(control.catalog))
                .inferParameters(
                        "SELECT 1 FROM trades WHERE ts >= $1 AND ts::date = $1::date AND ($2 IS NULL OR ts::date = CAST($2 AS DATE))");

        assertThat(parameters)
                .extracting(parameter -> parameter.type().isDate())
                .containsExactly(false, true);
    }

    @Test
    void refusesTheLastValueOfSeveralResultKeys() throws InterruptedException {
        execute(
                "CREATE QUERY keyed AS SELECT symbol, ts, COUNT(*) OVER (PARTITION BY symbol ORDER BY ts) AS n FROM trades");
        execute("CREATE QUERY unkeyed AS SELECT symbol, ts FROM trades");

        for (String select : List.of("LAST_VALUE(n) FROM keyed", "FIRST_VALUE(ts) FROM keyed GROUP BY n")) {
            assertThatThrownBy(() -> queryRows("SELECT " + select)).hasMessageContaining("only within a result key");
        }
        assertThat(queryRows("SELECT LAST_VALUE(n) FROM (SELECT symbol AS s, n FROM keyed) GROUP BY s"))
                .isEmpty();
        assertThat(queryRows("SELECT LAST_VALUE(n) FROM keyed WHERE symbol = 'A'"))
                .containsExactly("NULL");
        assertThat(queryRows("SELECT LAST_VALUE(symbol) FROM unkeyed")).containsExactly("NULL");
        assertThat(queryRows("SELECT SUM(n * 1E0), STDDEV(n), MEDIAN(n), MAX(n) FROM keyed"))
                .hasSize(1);
    }

    @Test
    void joinsAReferenceTableAtTheEventTimeOfItsLeftSide() throws InterruptedException {
        appendTrade(0, ORIGIN_MILLIS + 10_000);
        appendTrade(0, ORIGIN_MILLIS + 16_000);
        appendHeartbeat("trades", 1, toNanos(ORIGIN_MILLIS + 16_000));
        execute(CREATE_SYMBOLS + "; INSERT INTO symbols VALUES ('A', 'old', 1)");
        var change = new ReferenceEntry.Change(
                toNanos(ORIGIN_MILLIS + 12_000), false, List.of(), List.of(List.of("A", "new", "1")));
        control.applyChanges(List.of(new CatalogChange.ChangeReference("symbols", change)));
        String lookup = "JOIN symbols s ON l.symbol = s.symbol";
        String delayed = "ASOF JOIN trades r ON l.symbol = r.symbol AND l.ts + INTERVAL '5' SECOND >= r.ts";
        String select = bindTimes("SELECT sector FROM trades l %s %s WHERE l.ts >= :first");

        assertThat(queryRows(select.formatted(lookup, delayed))).containsExactly("old");
        assertThat(queryRows(select.formatted(delayed, lookup))).containsExactly("new");
    }

    @ParameterizedTest
    @ValueSource(strings = {"LIMIT 100", "WHERE t >= '2027-01-07 00:00:00'"})
    void returnsNoRowsThatDependOnTimesAfterTheNewestRecord(String clause) throws InterruptedException {
        for (int second : List.of(0, 3, 10)) {
            appendTrade(second % 2, ORIGIN_MILLIS + second * 1000L);
        }
        appendHeartbeat("trades", 1, toNanos(ORIGIN_MILLIS + 10_000));
        String filled = """
                SELECT window_start AS t, window_time, COUNT(*) AS n
                FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '2' SECOND, GAP_FILL => INTERVAL '1' MINUTE)
                GROUP BY symbol, window_start, window_end, window_time""";
        String nested = """
                WITH bars AS (%s) SELECT window_start AS t, COUNT(*) AS n
                FROM TUMBLE(TABLE bars, DESCRIPTOR(window_time), INTERVAL '1' MINUTE) GROUP BY window_start, window_end""".formatted(filled);
        String unmatched = """
                SELECT l.ts AS t, SECOND(l.ts) AS n FROM trades l LEFT JOIN trades r
                ON l.symbol = r.symbol AND r.ts > l.ts AND r.ts <= l.ts + INTERVAL '5' SECOND WHERE r.ts IS NULL""";

        assertThat(queryRows("SELECT n FROM (%s) %s".formatted(filled, clause)))
                .containsExactly("1", "1", "0", "0", "0", "1");
        assertThat(queryRows("SELECT n FROM (%s) %s".formatted(nested, clause))).containsExactly("6");
        assertThat(queryRows("SELECT n FROM (%s) %s".formatted(unmatched, clause)))
                .containsExactly("3");
    }

    @Test
    void keepsTheIntegerTypeThatAnotherUseRequiresOfAnEpochBound() {
        var parameters = new StatementParameters(ReadAccess.ofAdministrator(control.catalog))
                .inferParameters(
                        "SELECT 1 FROM trades WHERE EXTRACT(EPOCH FROM ts) >= $1 AND ts < TO_TIMESTAMP_LTZ($1, 0)");

        assertThat(parameters.getFirst().type().isInteger()).isTrue();
    }

    @Test
    void sortsByAnAliasOfTwoSpellingsOfOneColumn() throws InterruptedException {
        execute("CREATE TABLE numbers (n INT PRIMARY KEY); INSERT INTO numbers VALUES (1), (2)");

        for (String term : List.of("z", "z + 0", "z + n")) {
            assertThat(queryRows("SELECT r.n AS z, n AS z, * FROM numbers r ORDER BY %s DESC".formatted(term), "z"))
                    .containsExactly("2", "1");
            assertFails(
                    "SELECT a.n AS z, b.n AS z FROM numbers a JOIN numbers b ON b.n = 3 - a.n ORDER BY "
                            + term.replace("n", "a.n"),
                    SqlState.AMBIGUOUS_COLUMN,
                    "\"z\"");
        }
    }

    @Test
    void failsAtARegistryErrorOnlyIfItNeedsTheRecord() throws InterruptedException {
        topics.ensureTopic("quotes", 1);
        execute(CREATE_TRADES
                .replace("trades", "quotes")
                .replace("'0.2'", "'0'")
                .replace("'json'", "'avro-confluent', 'schema-registry-url' = 'http://localhost'"));
        topics.getRegistry().registerSchema("quotes-value", """
                {"type":"record","name":"T","fields":[{"name":"symbol","type":"string"},
                 {"name":"ts","type":{"type":"long","logicalType":"timestamp-millis"}}]}""");
        // The event time is index / 2 milliseconds. No probe of a preview reads record 50, which has schema 2.
        for (int index = 0; index < 100; index++) {
            appendValue("quotes", 0, "\0\0\0\0%c\2A%c".formatted(index == 50 ? 2 : 1, index / 2 * 2));
        }
        topics.getRegistry().hideIds(id -> {
            if (id == 2) {
                throw new QueryException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "schema 2 is refused");
            }
            return false;
        });
        String range = "SELECT symbol FROM quotes WHERE ts < '1970-01-01 00:00:00.%s'";

        assertThat(queryRows("SELECT symbol FROM quotes LIMIT 48")).hasSize(48);
        assertThat(queryRows(range.formatted("024"))).hasSize(48);
        for (String select : List.of("SELECT symbol FROM quotes LIMIT 49", range.formatted("025"))) {
            assertThatThrownBy(() -> queryRows(select)).hasMessageContaining("schema 2 is refused");
        }
    }

    @ParameterizedTest
    @CsvSource({"symbol, true", "'symbol, ts', false", "ts, false"})
    void returnsTheLastValueOnlyIfAllDefinitionsHaveOneResultKey(String earlierKey, boolean isOrdered)
            throws InterruptedException {
        String select = """
                SELECT MAX(symbol) AS symbol, window_start, COUNT(*) AS n FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND)
                GROUP BY %s, window_start, window_end""";
        String keyed = select.replace("MAX(symbol) AS ", "");
        execute("CREATE QUERY bars AS " + (earlierKey.contains("symbol") ? keyed : select).formatted(earlierKey));
        control.earliestCutsByDataflow.put(getDataflow("bars").id(), toNanos(5000));
        execute("CREATE OR REPLACE QUERY bars AS " + keyed.formatted("symbol") + " HAVING COUNT(*) > 0");
        String lastValues = "SELECT LAST_VALUE(n) FROM bars GROUP BY symbol";

        if (isOrdered) {
            assertThat(queryRows(lastValues)).isEmpty();
        } else {
            assertFails(lastValues, SqlState.FEATURE_NOT_SUPPORTED, "result key");
        }
        failAndResumeAfterGap("bars");
        assertFails(lastValues, SqlState.FEATURE_NOT_SUPPORTED, "result key");
    }

    @Test
    void refusesARangeAfterAFutureRecordWithoutAnArrivalBound() throws InterruptedException {
        topics.useCreateTime("trades");
        appendTrade(0, -9_000);
        appendTrade(0, -7_000);
        long futureMillis = Simulator.START_EPOCH_MILLIS + 75_000;
        ByteSlice trade = ByteSlice.ofUtf8("{\"symbol\":\"A\",\"ts\":%d}".formatted(futureMillis));
        topics.appendRecord(new LogPartition("trades", 0), futureMillis, null, trade, Map.of());
        appendTrade(0, -5_000);
        appendTrade(0, -1_000);
        appendTrade(1, -1_000);
        String range = "SELECT SECOND(ts) FROM trades WHERE ts < '2027-01-07 23:59:%d'";

        assertThat(queryRows(range.formatted(52))).containsExactly("51");
        assertThatThrownBy(() -> queryRows(range.formatted(58)))
                .hasMessageContaining("not final")
                .hasMessageContaining("offset 2 of partition 0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            SUM(CAST(ts < :last AS INT))                                       | false
            SUM(is_early)                                                      | false
            COUNT(CASE WHEN symbol = 'B' THEN 1 WHEN ts < :last THEN 1 END)    | false
            COUNT(CASE WHEN symbol = 'B' THEN ts WHEN ts < :last THEN ts END)  | false
            ARG_MAX(LENGTH(symbol), CASE WHEN ts < :last THEN ts END)          | false
            COUNT(ts) FILTER (WHERE symbol = 'A')                              | true
            AVG(EXTRACT(EPOCH FROM ts))                                        | false
            AVG(EXTRACT(EPOCH FROM ts) - EXTRACT(EPOCH FROM ts))               | true
            CORR(EXTRACT(EPOCH FROM ts), LENGTH(symbol))                       | true
            ARG_MAX(LENGTH(symbol), ts)                                        | true
            REGR_SLOPE(LENGTH(symbol), EXTRACT(EPOCH FROM ts))                 | true
            """)
    void previewsAConditionOnAnAggregateUnlessItSelectsTimes(String aggregate, boolean isAccepted)
            throws InterruptedException {
        String select = bindTimes("""
                WITH flagged AS (SELECT *, IF(ts < :last, 1, 0) AS is_early FROM trades)
                SELECT 1 FROM TUMBLE(TABLE flagged, DESCRIPTOR(ts), INTERVAL '1' SECOND)
                GROUP BY window_start, window_end HAVING %s > 0 LIMIT 10""".formatted(aggregate));

        if (isAccepted) {
            assertThat(queryRows(select)).isEmpty();
        } else {
            assertFails(select, SqlState.FEATURE_NOT_SUPPORTED, "no time range");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            SELECT n / $1 FROM fills WHERE ts > NOW() - $1 * INTERVAL '1 hour'         | DECIMAL
            SELECT x / $1 FROM fills WHERE ts > NOW() - $1 * INTERVAL '1 hour'         | DECIMAL
            SELECT ts - $1 * INTERVAL '1 hour' FROM fills WHERE x > $1                 | DECIMAL
            SELECT LEFT('abc', $1) FROM fills WHERE ts > NOW() - $1 * INTERVAL '1 day' | BIGINT
            SELECT i FROM fills WHERE EXTRACT(EPOCH FROM ts) > $1 AND i < $1           | BIGINT
            SELECT ($1)::numeric + i, LEFT('abc', $1) FROM fills                       | INT
            """)
    void infersATypeAndAWholeSampleThatSuitEveryUse(String sql, TypeKind expectedKind) throws InterruptedException {
        execute("CREATE TABLE fills (i INT PRIMARY KEY, n DECIMAL(9, 2), x DOUBLE, ts TIMESTAMP(3))");
        var parameter = new StatementParameters(ReadAccess.ofAdministrator(control.catalog))
                .inferParameters(sql)
                .getFirst();

        assertThat(parameter.type().kind()).isEqualTo(expectedKind);
        assertThat(parameter.sample()).isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource({"3000, 3000", "65, 65", "100, 55", "30, 30"})
    void refusesARangeAfterAFutureRecordThatTheLeaderDoesNotBound(int eventSeconds, int logSeconds) {
        String range = appendTradesAroundAFutureRecord(eventSeconds, logSeconds);

        assertThatThrownBy(() -> queryRows(range)).hasMessageContaining("no arrival bound");
    }

    @Test
    void keepsTheRowsOfARangeIfTheClusterIsDownUntilAFutureRecordIsDue() throws InterruptedException {
        var bound =
                new ArrivalBound(0, new OffsetRange(0, 3), TimeUnit.MILLISECONDS.toNanos(Simulator.START_EPOCH_MILLIS));
        control.getRecentOffsets()
                .setBoundRecorder(table ->
                        control.recordChanges(_ -> List.of(new CatalogChange.AddArrivalBounds(table, List.of(bound)))));
        String range = appendTradesAroundAFutureRecord(3000, 3000);
        List<String> expectedRows = queryRows(range);
        simulator.runFor(3_000_000);

        assertThat(queryRows(range))
                .as("rows after the outage")
                .isEqualTo(expectedRows)
                .containsExactly("55");
    }

    /** Returns a statement that selects the trade after the future record. */
    private String appendTradesAroundAFutureRecord(int eventSeconds, int logSeconds) {
        topics.useCreateTime("trades");
        long nowMillis = Simulator.START_EPOCH_MILLIS;
        ByteSlice trade = ByteSlice.ofUtf8("{\"symbol\":\"A\",\"ts\":%d}".formatted(nowMillis + eventSeconds * 1000L));
        topics.appendRecord(new LogPartition("trades", 0), nowMillis + logSeconds * 1000L, null, trade, Map.of());
        appendTrade(0, -5_000);
        appendTrade(0, -1_000);
        appendTrade(1, -1_000);
        return "SELECT SECOND(ts) FROM trades WHERE ts < '2027-01-07 23:59:58'";
    }

    @Test
    void refusesTheLastValueIfTheKeyChangesDirectlyAfterAGap() throws InterruptedException {
        String select = """
                QUERY bars AS SELECT symbol, COUNT(*) AS n FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND)
                GROUP BY symbol, %s window_start, window_end""";
        String lastValues = "SELECT LAST_VALUE(n) FROM bars GROUP BY symbol";
        execute("CREATE " + select.formatted("ts,"));
        execute("CREATE " + select.formatted("").replace("bars", "unchanged"));
        failAndResumeAfterGap("bars");
        execute("CREATE OR REPLACE " + select.formatted(""));

        assertFails(lastValues, SqlState.FEATURE_NOT_SUPPORTED, "result key");
        assertThat(queryRows(lastValues.replace("bars", "unchanged"))).isEmpty();

        failAndResumeAfterGap("bars");
        assertFails(lastValues, SqlState.FEATURE_NOT_SUPPORTED, "result key");
        assertThat(queryRows(lastValues.replace("bars", "unchanged"))).isEmpty();
    }

    @Test
    void refusesTheLastValueIfAGapInterruptsARebuildWithAnotherKey() throws InterruptedException {
        String select = """
                QUERY totals AS SELECT symbol, ts, COUNT(*) OVER (PARTITION BY %s ORDER BY ts ROWS UNBOUNDED PRECEDING) AS n
                FROM trades""";
        execute("CREATE " + select.formatted("symbol, SECOND(ts)"));
        DataflowEntry dataflow = getDataflow("totals");
        control.earliestCutsByDataflow.put(dataflow.id(), toNanos(5000));
        execute("CREATE OR REPLACE " + select.formatted("symbol"));
        assertThat(getQuery("totals").hasOutput()).isFalse();

        failAndResumeAfterGap(dataflow);

        assertFails("SELECT LAST_VALUE(n) FROM totals GROUP BY symbol", SqlState.FEATURE_NOT_SUPPORTED, "result key");
    }

    @Test
    void ignoresTheColumnsOfAReplacementThatAGapEndedBeforeItsOutput() throws InterruptedException {
        String select = """
                QUERY totals WITH ('format' = 'avro') AS
                SELECT symbol, ts, %s OVER (PARTITION BY symbol ORDER BY ts ROWS UNBOUNDED PRECEDING) AS n FROM trades""";
        execute("CREATE " + select.formatted("COUNT(*)"));
        DataflowEntry dataflow = getDataflow("totals");
        control.earliestCutsByDataflow.put(dataflow.id(), toNanos(5000));
        execute("CREATE OR REPLACE " + select.formatted("MAX(symbol)"));
        assertThat(getQuery("totals").hasOutput()).isFalse();
        failAndResumeAfterGap(dataflow);

        execute("CREATE OR REPLACE " + select.formatted("COUNT(*)"));
        // The leader removes the versions that have ended.
        control.applyChanges(control.catalog.queries().values().stream()
                .filter(version -> !version.isCurrent())
                .<CatalogChange>map(
                        version -> new CatalogChange.RemoveQuery(version.query().id()))
                .toList());

        assertThat(queryRows("SELECT n FROM totals")).isEmpty();
    }

    @Test
    void returnsTheLastValueAfterAGapInSeveralStreams() throws InterruptedException {
        topics.ensureTopic("quotes", 1);
        execute(CREATE_TRADES.replace("trades", "quotes"));
        execute("""
                CREATE QUERY joined AS SELECT t.symbol, q.ts FROM trades t
                ASOF JOIN quotes q ON t.symbol = q.symbol AND t.ts >= q.ts""");
        failAndResumeAfterGap("joined");

        assertThat(control.catalog.gaps()).hasSize(2);
        assertThat(queryRows("SELECT LAST_VALUE(ts) FROM joined GROUP BY symbol"))
                .isEmpty();
    }
}
