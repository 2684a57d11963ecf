package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.simulation.Simulator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryStatementsTest extends SessionFixture {
    private static final String BARS = """
            CREATE OR REPLACE QUERY bars AS SELECT window_start, COUNT(*) AS trade_count
            FROM TABLE(%s(TABLE trades, DESCRIPTOR(ts), %s)) GROUP BY window_start, window_end
            """;

    @BeforeEach
    void createTable() throws Exception {
        execute(CREATE_TRADES);
    }

    @Test
    void latestIsTheBeginningOfAnEmptyTopic() throws Exception {
        assertThat(createQuery("a", "latest").startNanos()).isEqualTo(Long.MIN_VALUE);
        assertThat(createQuery("b", "earliest").startNanos()).isEqualTo(Long.MIN_VALUE);
        assertThat(control.catalog.dataflows()).hasSize(1);
    }

    @Test
    void recordsConsecutiveQueriesWithOneStartInOneTransaction() throws Exception {
        appendTrade(0, -60_000);
        long version = control.catalog.version();

        execute("""
CREATE QUERY a AS SELECT symbol FROM trades;
CREATE QUERY b AS SELECT ts FROM trades;
CREATE QUERY c WITH ('start' = 'earliest') AS SELECT symbol FROM trades;
CREATE QUERY d WITH ('start' = 'earliest') AS SELECT ts FROM trades;
CREATE QUERY IF NOT EXISTS d WITH ('start' = 'earliest') AS SELECT symbol FROM trades
""");

        assertThat(control.catalog.version()).isEqualTo(version + 2);
        assertThat(control.catalog.queries()).hasSize(4);
        assertThat(getDataflow("a")).isEqualTo(getDataflow("b")).isNotEqualTo(getDataflow("c"));
        assertThat(getDataflow("c")).isEqualTo(getDataflow("d"));
        assertThat(getQuery("b").query().startNanos()).isEqualTo(toNanos(-59_000));
        assertThat(getQuery("d").query().startNanos()).isEqualTo(Long.MIN_VALUE);
    }

    @ParameterizedTest
    @CsvSource({
        "c AS SELECT missing, UNDEFINED_COLUMN, missing",
        "a AS SELECT ts, DUPLICATE_OBJECT, already exists",
        "old AS SELECT ts, DUPLICATE_OBJECT, still holds"
    })
    void scriptTakesEffectUpToItsFirstFailure(String definition, SqlState expectedState, String expectedText) {
        topics.ensureTopic("bullpen.results.old", 1);
        appendValue("bullpen.results.old", 0, "{}");

        assertFails(
                Stream.of("a AS SELECT ts", "b AS SELECT ts", definition, "last AS SELECT ts")
                        .map("CREATE QUERY %s FROM trades"::formatted)
                        .collect(Collectors.joining(";")),
                expectedState,
                expectedText);

        assertThat(control.catalog.queries().values())
                .extracting(entry -> entry.query().name())
                .containsExactly("a", "b");
        assertThat(topics.listOffsets("bullpen.results.last")).isEmpty();
    }

    @Test
    void latestIsAtLeastAnAdvancedWatermark() throws Exception {
        execute("ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '2027-01-07 23:59:00'");
        assertThat(createQuery("a", "latest").startNanos()).isEqualTo(toNanos(-60_000));
    }

    @Test
    void latestIsAboveTheNewestRecordAndTheEarliestCut() throws Exception {
        appendTrade(0, -60_000);
        appendTrade(0, -60_100);
        assertThat(createQuery("a", "latest").startNanos()).isEqualTo(toNanos(-59_000));
        assertThat(getDataflow("a").startPoints())
                .containsExactly(new SourcePoint(0, 2, toNanos(-60_200)), new SourcePoint(1, 0, Long.MIN_VALUE));

        appendTrade(1, -50_500);
        assertThat(createQuery("b", "latest").startNanos()).isEqualTo(toNanos(-50_000));

        setEarliestCut("a", -40_001);
        logCalls.clear();
        assertThat(createQuery("c", "latest").startNanos()).isEqualTo(toNanos(-40_000));
        assertThat(logCalls).doesNotContain("fetch");
    }

    @Test
    void latestStartsBeforeARecordThatIsAheadOfItsLogTimestamp() throws Exception {
        appendTrade(0, -5_000);
        appendTrade(0, 30_000);
        appendTrade(0, 0);

        assertThat(createQuery("a", "latest").startNanos()).isEqualTo(toNanos(1_000));
        assertThat(getDataflow("a").startPoints()).contains(new SourcePoint(0, 1, toNanos(-5_200)));
    }

    @Test
    void latestScansTheNewRecordsOfALiveStream() throws Exception {
        appendTrade(0, simulator.getElapsedMillis());
        createQuery("a", "latest");
        simulator.runFor(2_000);
        long newestMillis = simulator.getElapsedMillis();
        appendTrade(0, newestMillis);
        logCalls.clear();

        assertThat(createQuery("b", "latest").startNanos()).isGreaterThan(toNanos(newestMillis));
        assertThat(logCalls).contains("fetch", "listOffsets");
    }

    @Test
    void historyRunsSeparatelyAndCoversOnlyUncoveredOffsets() throws Exception {
        appendTrade(0, -60_000);
        createQuery("live", "latest");
        createQuery("history", "earliest");
        createQuery("shared", "2027-01-07 12:00:00");
        setEarliestCut("history", -70_000);
        createQuery("repeated", "earliest");

        assertThat(getDataflow("shared")).isEqualTo(getDataflow("history"));
        assertThat(getDataflow("live").sideOutputRanges().get(0)).containsExactly(new OffsetRange(1, Long.MAX_VALUE));
        assertThat(getDataflow("history").sideOutputRanges())
                .isEqualTo(Map.of(0, List.of(new OffsetRange(0, 1)), 1, List.of()));
        assertThat(getDataflow("repeated").sideOutputRanges().values()).containsOnly(List.of());
        assertThat(getDataflow("repeated").primary()).isFalse();
    }

    @Test
    void keepsADataflowWhileAnotherReliesOnItsSideOutputs() throws Exception {
        appendTrade(0, -60_000);
        createQuery("live", "latest");
        createQuery("history", "earliest");

        execute("DROP QUERY live");
        assertThat(control.catalog.dataflows()).hasSize(2);
        execute("DROP QUERY history");
        assertThat(control.catalog.dataflows()).isEmpty();
    }

    @Test
    void refusesTheNameOfADroppedQueryThatCanStillWrite() throws Exception {
        createQuery("other", "latest");
        StandingQuery dropped = createQuery("q", "latest");
        setEarliestCut("q", -1_500);
        execute("DROP QUERY q");

        assertThat(control.catalog.queries().get(dropped.id()).endNanos()).isEqualTo(toNanos(-1_500));
        assertFails(
                "CREATE QUERY q AS SELECT symbol FROM trades",
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "can write its topic");
        assertFails("DROP QUERY q PURGE", SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "can write its topic");
    }

    @Test
    void deletesTheResultsOfADroppedQueryOnlyOnPurge() throws Exception {
        createQuery("q", "latest");
        appendValue("bullpen.results.q", 0, "old row");
        execute("DROP QUERY q");

        assertFails("CREATE QUERY q AS SELECT symbol FROM trades", SqlState.DUPLICATE_OBJECT, "DROP QUERY \"q\" PURGE");
        assertThat(topics.listOffsets("bullpen.results.q").getFirst().end()).isEqualTo(1);

        execute("DROP QUERY \"q\" PURGE");
        createQuery("q", "latest");
        assertThat(getQuery("q").topic()).isEqualTo("bullpen.results.q");
        assertThat(topics.listOffsets("bullpen.results.q").getFirst().end()).isZero();
    }

    @Test
    void deletesTheSideOutputsOfADroppedStreamOnlyOnPurge() throws Exception {
        appendValue("bullpen.late.trades", 0, "late record");
        execute("DROP TABLE trades");

        assertFails(CREATE_TRADES, SqlState.DUPLICATE_OBJECT, "DROP TABLE \"trades\" PURGE");
        assertThat(topics.listOffsets("bullpen.late.trades").getFirst().end()).isEqualTo(1);

        execute("DROP TABLE trades PURGE");
        execute(CREATE_TRADES);
        assertThat(topics.listOffsets("bullpen.late.trades").getFirst().end()).isZero();
    }

    @Test
    void startsAnOverlappingReplacementOneWindowBeforeTheSwitch() throws Exception {
        execute(BARS.formatted("TUMBLE", "INTERVAL '2' SECOND"));
        QueryEntry old = getQuery("bars");
        setEarliestCut("bars", 100);

        execute(BARS.formatted("HOP", "INTERVAL '1' SECOND, INTERVAL '5' SECOND"));

        assertThat(control.catalog.queries().get(old.query().id()).endNanos()).isEqualTo(toNanos(6_000));
        assertThat(getQuery("bars").query().startNanos()).isEqualTo(toNanos(1_000));
        assertThat(getQuery("bars").outputStartNanos()).isEqualTo(toNanos(6_000));
    }

    @Test
    void latestFindsTheWatermarkBeforeATailOfLateRecords() throws Exception {
        topics.ensureTopic("trades", 256);
        appendTrade(0, -60_000);
        for (int index = 0; index < 2_000; index++) {
            appendTrade(0, -90_000);
        }

        assertThat(createQuery("q", "latest").startNanos()).isEqualTo(toNanos(-59_000));
        assertThat(getDataflow("q").startPoints()).contains(new SourcePoint(0, 2_001, toNanos(-60_200)));
    }

    /** With 4,096 partitions, even the extended scan reads only 1,024 records of each. */
    @Test
    void latestStartsBeforeAFutureRowThatPrecedesTheScannedRecords() throws Exception {
        topics.ensureTopic("trades", 4096);
        appendTrade(0, 0);
        simulator.runFor(120_000);
        appendTrade(0, 170_000);
        for (int index = 0; index < 2_000; index++) {
            appendTrade(0, simulator.getElapsedMillis());
            simulator.runFor(1);
        }

        assertThat(createQuery("q", "latest").startNanos()).isBetween(toNanos(122_000), toNanos(170_000));
        assertThat(getDataflow("q").startPoints()).contains(new SourcePoint(0, 1, toNanos(-200)));
    }

    @Test
    void latestStartsBeforeTheRowThatMakesAllScannedRecordsLate() throws Exception {
        topics.ensureTopic("trades", 4096);
        appendTrade(0, -60_000);
        for (int index = 0; index < 2_000; index++) {
            appendTrade(0, -90_000);
        }

        createQuery("q", "latest");
        assertThat(getDataflow("q").startPoints()).contains(new SourcePoint(0, 0, Long.MIN_VALUE));
    }

    @Test
    void latestFindsTheWatermarkBeforeALookBackOfLateRecords() throws Exception {
        topics.ensureTopic("trades", 4096);
        appendTrade(0, 0);
        for (int index = 0; index < 2_000; index++) {
            appendTrade(0, -90_000);
        }
        simulator.runFor(120_000);
        appendTrade(0, -90_000);
        for (int index = 0; index < 2_000; index++) {
            appendTrade(0, 90_000);
        }

        createQuery("q", "latest");
        assertThat(getDataflow("q").startPoints()).contains(new SourcePoint(0, 2_001, toNanos(-200)));
    }

    /** Each Kafka timestamp is the event time, so the timestamps of late records bound no earlier record. */
    @Test
    void latestFindsTheWatermarkBeforeLateRecordsWithOldTimestamps() throws Exception {
        topics.ensureTopic("trades", 4096);
        topics.useCreateTime("trades");
        LongStream.concat(LongStream.of(0), LongStream.range(-90_000, -88_000))
                .forEach(timeMillis -> appendStampedTrade(timeMillis, timeMillis));
        simulator.runFor(120_000);
        appendStampedTrade(-80_000, 120_000);
        for (int index = 0; index < 2_000; index++) {
            appendStampedTrade(120_000, 120_000);
        }

        createQuery("q", "latest");
        assertThat(getDataflow("q").startPoints()).contains(new SourcePoint(0, 2_001, toNanos(-200)));
    }

    @Test
    void validatesLimitsAndResumeOptions() throws Exception {
        execute(
                "CREATE QUERY q WITH ('max-state' = '2 mb', 'max-output-rate' = 'unlimited') AS SELECT symbol FROM trades");

        assertThat(getQuery("q").limits()).isEqualTo(new QueryLimits(2L << 20, Long.MAX_VALUE));
        assertFails("ALTER QUERY q RESUME", SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "not suspended");
        assertFails("ALTER QUERY q RESUME WITH ('max-state' = '2')", SqlState.INVALID_PARAMETER_VALUE, "'512 MB'");
        assertFails("ALTER QUERY q RESUME WITH ('start' = 'earliest')", SqlState.INVALID_PARAMETER_VALUE, "'latest'");
    }

    @Test
    void replacesAtABoundaryOfBothWindows() throws Exception {
        execute(BARS.formatted("TUMBLE", "INTERVAL '2' SECOND"));
        QueryEntry old = getQuery("bars");
        setEarliestCut("bars", 100);

        execute(BARS.formatted("TUMBLE", "INTERVAL '3' SECOND"));

        assertThat(control.catalog.queries().get(old.query().id()).endNanos()).isEqualTo(toNanos(6_000));
        assertThat(getQuery("bars").query().startNanos()).isEqualTo(toNanos(6_000));
        assertThat(getQuery("bars").topic()).isEqualTo(old.topic());
    }

    @Test
    void refusesDuplicateNameAndRecreatedSourceTopic() throws Exception {
        createQuery("q", "latest");
        assertFails("CREATE QUERY q AS SELECT symbol FROM trades", SqlState.DUPLICATE_OBJECT, "already exists");
        execute("DROP QUERY q");
        topics.deleteTopic("trades");
        topics.ensureTopic("trades", 2);
        assertFails(
                "CREATE QUERY r AS SELECT symbol FROM trades",
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "was deleted");
    }

    private StandingQuery createQuery(String name, String start) throws InterruptedException {
        execute("CREATE QUERY %s WITH ('start' = '%s') AS SELECT symbol FROM trades".formatted(name, start));
        return getQuery(name).query();
    }

    private void setEarliestCut(String queryName, long relativeMillis) {
        control.earliestCutsByDataflow.put(getQuery(queryName).dataflowId(), toNanos(relativeMillis));
    }

    private void appendStampedTrade(long eventMillis, long createTimeMillis) {
        topics.appendRecord(
                new LogPartition("trades", 0),
                Simulator.START_EPOCH_MILLIS + createTimeMillis,
                null,
                ByteSlice.ofUtf8("{\"symbol\":\"A\",\"ts\":%d}".formatted(Simulator.START_EPOCH_MILLIS + eventMillis)),
                Map.of());
    }
}
