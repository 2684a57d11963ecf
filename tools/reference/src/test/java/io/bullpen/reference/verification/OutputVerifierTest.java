package io.bullpen.reference.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.QueryState.Event;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourceGap;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.reference.StoredInput;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.store.RecordStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OutputVerifierTest {
    private static final String PRICES =
            "SELECT MAX(price) OVER (PARTITION BY symbol ORDER BY ts ROWS 0 PRECEDING) AS p FROM trades";
    private static final String LATE_RECORD = """
            {"partition":0,"offset":2,"reason":"late","detail":"any text","watermark":"1970-01-01T00:00:00.300Z",
             "key":null,"value":"%s"}
            """.formatted(
                    Base64.getEncoder().encodeToString(StoredInput.encodeText(StoredInput.formatTrade("A", 99, 290))));
    private static final String REJECTED_RECORD = """
            {"partition":1,"offset":3,"reason":"invalid-record","watermark":"1970-01-01T00:00:01.100Z","key":null,"value":"ew=="}
            """;
    private static final String ERROR_RECORD = """
            {"query":"failing","query_id":2,"reason":"division by zero","event_time":"1970-01-01T00:00:00.300Z",
             "partition":0,"offset":1}
            """;
    private static final Map<String, String> SIDE_RECORDS = Map.of(
            "bullpen.late.trades",
            LATE_RECORD,
            "bullpen.rejected.trades",
            REJECTED_RECORD,
            "bullpen.errors",
            ERROR_RECORD);

    /** The result partition to which the engine writes the key {@code A}. */
    private static final int KEY_PARTITION = 0;

    private final StoredInput input = new StoredInput();

    @BeforeEach
    void storeInput() {
        input.appendExample();
        input.appendRecord("trades", 1, null, "{");
        input.addQuery("prices", PRICES);
        input.addQuery("failing", "SELECT price FROM trades WHERE 1 / (price - 10) > 5");
    }

    @Test
    void acceptsEqualOutput() {
        commitOutput("9 10 11 12");

        VerificationReport report = verifyOutput(VerificationOptions.IN_MEMORY);

        assertThat(report.isSuccess()).isTrue();
        assertThat(report.formatText())
                .contains("4 rows of 1 result keys in 2 queries", "1 late, 1 rejected and 1 error");
    }

    @ParameterizedTest
    @CsvSource({
        "9 11 12,       offset 1 differs,        10",
        "9 10 11,       is missing,              12",
        "9 10 10 11 12, offset 2 differs,        11",
        "9 10 11 12 12, offset 4 is a duplicate, 12",
        "9 11 10 12,    offset 1 differs,        10",
        "9 10 11 13,    offset 3 differs,        13",
        "9 10 11 12.0,  offset 3 differs,        12.0",
        "9 10 11 12 14, is not final,            14"
    })
    void reportsFirstDifferingRow(String prices, String description, String reportedPrice) {
        commitOutput(prices);

        assertFailure(VerificationOptions.IN_MEMORY, "bullpen.results.prices", description, formatRow(reportedPrice));
    }

    @Test
    void failsIfKeyIsInTwoPartitions() {
        commitOutput("9 10 11");
        input.appendRecord("bullpen.results.prices", 1, "A", formatRow("12"));

        assertFailure(VerificationOptions.IN_MEMORY, "two partitions");
    }

    @ParameterizedTest
    @ValueSource(strings = {"bullpen.late.trades", "bullpen.rejected.trades", "bullpen.errors"})
    void requiresEachSideRecordExactlyOnce(String topic) {
        commitRows("prices", "9 10 11 12");
        SIDE_RECORDS.keySet().stream().filter(other -> !other.equals(topic)).forEach(this::commitSideRecord);
        assertFailure(VerificationOptions.IN_MEMORY, topic, "is missing");

        commitSideRecord(topic);
        commitSideRecord(topic);
        assertFailure(VerificationOptions.IN_MEMORY, topic, "is a duplicate");
    }

    @Test
    void requiresSideRecordsBelowTheStartPointOfAQueryFromTheBeginning() {
        for (QueryEntry entry : input.getCatalog().queries().values()) {
            input.applyChange(entry.withDataflow(0, List.of(new SourcePoint(0, 3, 300_000_000))));
        }
        commitRows("prices", "9 10 11 12");
        commitSideRecord("bullpen.rejected.trades");
        commitSideRecord("bullpen.errors");

        assertFailure(VerificationOptions.IN_MEMORY, "bullpen.late.trades", "is missing");
    }

    @Test
    void requiresSideRecordsOfSuspendedQueries() {
        input.getCatalog()
                .queries()
                .values()
                .forEach(entry -> input.applyChange(entry.applyEvent(new Event.Interrupt(1_000_000_000, "limit"))));
        commitRows("prices", "9 10 11 12");
        commitSideRecord("bullpen.errors");
        assertFailure(VerificationOptions.IN_MEMORY, "bullpen.late.trades", "is missing");

        // The rejected record follows the suspension.
        commitSideRecord("bullpen.late.trades");
        assertThat(verifyOutput(VerificationOptions.IN_MEMORY).isSuccess()).isTrue();
    }

    @Test
    void requiresSideRecordsOfATableThatNoSampledQueryReads() {
        commitOutput("9 10 11 12 14 15");
        for (int index = 0; index < 10_000; index++) {
            input.appendTrade(0, "A", 7, 2000 + index);
            commitRows("prices", "7");
        }
        input.appendTrade(0, "A", 1, 100_000);
        input.appendTrade(1, "A", 1, 100_000);
        input.addStream("quotes");
        input.addQuery("quoted", "SELECT price FROM quotes");
        input.appendRecord("quotes", 0, null, "{");

        assertFailure(
                VerificationOptions.IN_MEMORY.withSample(1, 1, 1),
                "in 1 queries",
                "bullpen.rejected.quotes",
                "is missing");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namesSideRecordsOfExpiredInputAsNotCompared(boolean sideRecordExpired) {
        commitOutput("9 10 11 12");
        input.getCatalog().queries().keySet().forEach(id -> input.applyChange(new CatalogChange.RemoveQuery(id)));
        addQueryAfterRetention();
        input.expireRecords("bullpen.late.trades", sideRecordExpired ? 1 : 0);

        VerificationReport report = verifyOutput(VerificationOptions.IN_MEMORY);
        assertThat(report.isSuccess()).as(report.formatText()).isTrue();
        assertThat(report.formatText()).contains("not compared").doesNotContain("The committed output equals");

        commitSideRecord("bullpen.rejected.trades");
        assertFailure(VerificationOptions.IN_MEMORY, "bullpen.rejected.trades", "is a duplicate");
    }

    @Test
    void needsOnlyTheInputOfTheComparedQueries() {
        commitOutput("9 10 11 12 14 15");
        addQueryAfterRetention();

        assertThat(verifyOutput(VerificationOptions.IN_MEMORY.withQueries(List.of("newer")))
                        .isSuccess())
                .isTrue();
        assertThatThrownBy(() -> verifyOutput(VerificationOptions.IN_MEMORY))
                .hasMessageContaining("retention has removed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"bullpen.late.trades", "bullpen.errors", "bullpen.results.prices"})
    void failsIfRetentionHasRemovedExpectedOutput(String topic) {
        commitOutput("9 10 11 12");
        input.expireRecords(topic, 1);

        assertFailure(VerificationOptions.IN_MEMORY, topic, "retention has removed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"bullpen.late.trades", "bullpen.results.prices"})
    void failsIfRetentionHasRemovedADuplicateOfAComparedQuery(String topic) {
        input.appendRecord(topic, 0, "A", SIDE_RECORDS.getOrDefault(topic, formatRow("9")));
        commitOutput("9 10 11 12");
        input.expireRecords(topic, 1);

        assertFailure(VerificationOptions.IN_MEMORY, topic, "no longer retained");
    }

    @Test
    void acceptsAResultTopicThatWasEmptiedBeforeItsQueryBegan() {
        commitOutput("9 10 11 12");
        input.addQuery("adopting", PRICES, Long.MIN_VALUE, QueryEntry.NO_END, "chosen");
        for (String price : List.of("1", "2", "9", "10", "11", "12")) {
            input.appendRecord("chosen", 0, "A", formatRow(price));
        }
        input.expireRecords("chosen", 2);

        VerificationReport report = verifyOutput(VerificationOptions.IN_MEMORY);
        assertThat(report.isSuccess()).as(report.formatText()).isTrue();
        assertThat(report.omissions()).singleElement().asString().contains("chosen");
    }

    @ParameterizedTest
    @CsvSource({"2, 99", "1, 10"})
    void comparesSideRecordsOfRetainedInputBelowAllQueries(int offset, int price) {
        commitOutput("9 10 11 12");
        input.getCatalog().queries().keySet().forEach(id -> input.applyChange(new CatalogChange.RemoveQuery(id)));
        addQueryAfterRetention();
        long lateCount = verifyOutput(VerificationOptions.IN_MEMORY).lateCount();

        // Offset 2 is late and already committed, and offset 1 is accepted.
        String trade = StoredInput.formatTrade("A", price, offset == 2 ? 290 : 300);
        input.appendRecord("bullpen.late.trades", 0, null, """
                {"partition":0,"offset":%d,"reason":"late","watermark":"1970-01-01T00:00:00.300Z","key":null,"value":"%s"}
                """.formatted(
                        offset, Base64.getEncoder().encodeToString(StoredInput.encodeText(trade))));

        assertFailure(VerificationOptions.IN_MEMORY, "bullpen.late.trades", "is a duplicate");
        assertThat(lateCount).isEqualTo(1);
    }

    @Test
    void requiresSideRecordsAboveARetainedMarkOfAnUnselectedQuery() {
        addQueryAfterRetention();
        input.applyChange(new CatalogChange.AddMark(
                "trades",
                new ReplayMark(0, 0, List.of(new SourcePoint(0, 1, 300_000_000), new SourcePoint(1, 1, -100_000_000))),
                List.of(1L, 1L)));
        commitSideRecord("bullpen.rejected.trades");
        VerificationOptions options = VerificationOptions.IN_MEMORY.withQueries(List.of("newer"));
        assertFailure(options, "bullpen.late.trades", "is missing");

        commitSideRecord("bullpen.late.trades");
        assertThat(verifyOutput(options).isSuccess()).isTrue();
    }

    /** The key has one partition. Only that partition's position decides whether its rows were in the deleted topic. */
    @Test
    void requiresTheRowsOfAKeyWithoutCommittedRowsAfterADeletion() {
        SIDE_RECORDS.keySet().forEach(this::commitSideRecord);
        input.addQuery("other", PRICES);
        commitRows("other", "9 10 11 12");

        recordDeletion(1 - KEY_PARTITION);
        assertFailure(VerificationOptions.IN_MEMORY, "bullpen.results.prices", "is missing");

        recordDeletion(KEY_PARTITION);
        assertThat(verifyOutput(VerificationOptions.IN_MEMORY).isSuccess()).isTrue();
    }

    @Test
    void repeatsTheComparisonWhileComparedQueriesAreDropped() {
        commitOutput("9 10 11 12");
        for (int index = 0; index < 6; index++) {
            input.addQuery("lagging_" + index, PRICES);
            commitRows("lagging_" + index, "9 10");
        }
        // Each attempt fetches the source once, and meanwhile a query is dropped below the snapshot's watermark.
        RecordStore store = new ObservedStore(
                input.getStore(),
                topic -> input.getCatalog().queries().values().stream()
                        .filter(entry -> topic.equals("trades")
                                && entry.isCurrent()
                                && entry.query().name().startsWith("lagging"))
                        .findFirst()
                        .ifPresent(entry -> input.applyChange(entry.applyEvent(new Event.End(500_000_000)))));

        VerificationReport report = new OutputVerifier(
                        store, input::getCatalog, Namespace.DEFAULT, VerificationOptions.IN_MEMORY, () -> false)
                .runVerification();

        assertThat(report.differences()).isEmpty();
        assertThat(report.rowCount()).isEqualTo(16);
    }

    @Test
    void failsIfASelectedQueryCannotBeCompared() {
        commitOutput("9 10 11 12");
        input.addQuery("lost", PRICES);
        input.applyChange(new QueryFailure(
                "bullpen.results.lost",
                "its topic was deleted",
                0,
                input.getCatalog().queries().lastKey(),
                /* topicDeleted= */ true,
                List.of(Position.atTime(0)),
                QueryEntry.NO_END,
                new TreeMap<>(),
                /* reported= */ false,
                /* followsDrop= */ false,
                List.of()));

        assertFailure(VerificationOptions.IN_MEMORY, "\"lost\" was not compared");
        assertThat(verifyOutput(VerificationOptions.IN_MEMORY.withQueries(List.of("prices")))
                        .isSuccess())
                .isTrue();
    }

    @Test
    void requiresTheRowsThatOnlyAnotherPartitionHadBeforeADeletion() {
        recordDeletion(1 - KEY_PARTITION);
        commitOutput("9 10 11");
        assertFailure(VerificationOptions.IN_MEMORY, "is missing", formatRow("12"));

        commitRows("prices", "12");
        assertThat(verifyOutput(VerificationOptions.IN_MEMORY).isSuccess()).isTrue();
    }

    @Test
    void ignoresTheOffsetsOfAGapInATopicThatWasDeletedAfterIt() {
        input.applyChange(new SourceGap(
                "trades", "lost", 0, 0, Map.of(1, List.of(2L, 0L)), Map.of(), List.of(0L, 0L), false, List.of()));
        input.applyChange(input.getCatalog().queries().get(1).applyEvent(new Event.End(0)));
        recordDeletion(/* completePartition= */ -1, /* lastVersionId= */ 1);
        input.addQuery("prices", PRICES, 0, QueryEntry.NO_END);
        commitOutput("9 10 11 12");

        assertThat(verifyOutput(VerificationOptions.IN_MEMORY).formatText()).contains("4 rows", "equals the reference");
    }

    @Test
    void failsIfAnOpenTransactionHidesStoredOutput() {
        commitOutput("9 10 11 12");
        RecordStore store = new RecordStore() {
            @Override
            public List<OffsetRange> listOffsets(String topic) {
                return topic.equals("bullpen.results.prices")
                        ? List.of(new OffsetRange(0, 6), new OffsetRange(0, 0))
                        : input.getStore().listOffsets(topic);
            }

            @Override
            public List<Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis) {
                return input.getStore().fetchPages(requests, maxWaitMillis);
            }
        };

        VerificationReport report = OutputVerifier.verifyRecords(
                store, input.getCatalog(), Namespace.DEFAULT, VerificationOptions.IN_MEMORY);

        assertThat(report.formatText()).contains("FAILED", "bullpen.results.prices", "open transaction");
        assertThat(report.isSuccess()).isFalse();
    }

    @Test
    void requiresSideRecordsThatOneJoinHasReadWhileAnotherIsStalled() {
        input.getCatalog().queries().keySet().forEach(id -> input.applyChange(new CatalogChange.RemoveQuery(id)));
        for (String table : List.of("halts", "quotes")) {
            input.addStream(table);
            input.addQuery(
                    "with_" + table,
                    "SELECT t.price AS p FROM trades t ASOF LEFT JOIN %s r ON t.symbol = r.symbol AND t.ts >= r.ts"
                            .formatted(table));
            for (int partition = 0; partition < 2; partition++) {
                input.appendRecord(
                        table, partition, null, StoredInput.formatTrade("A", 1, table.equals("halts") ? 200 : 5000));
            }
        }
        commitRows("with_quotes", "9 10 11 12");
        commitSideRecord("bullpen.rejected.trades");
        assertFailure(VerificationOptions.IN_MEMORY, "bullpen.late.trades", "is missing");

        commitSideRecord("bullpen.late.trades");
        assertThat(verifyOutput(VerificationOptions.IN_MEMORY).formatText())
                .contains("1 late, 1 rejected", "The committed output equals");
    }

    @Test
    void failsWithoutRows() {
        commitOutput("9 10 11 12");

        assertFailure(VerificationOptions.IN_MEMORY.withQueries(List.of("failing")), "nothing to compare");
    }

    @Test
    void acceptsOnlyPrefixAsIncompleteOutput() {
        VerificationOptions options = VerificationOptions.IN_MEMORY.withIncompleteOutput();
        commitRows("prices", "9 10");
        assertThat(verifyOutput(options).isSuccess()).isTrue();

        commitRows("prices", "12");
        assertFailure(options, "offset 2 differs");
    }

    @Test
    void comparesReplacedQueryAsOneSequence() {
        input.addQuery("replaced", PRICES, Long.MIN_VALUE, 500_000_000);
        input.addQuery("replaced", PRICES.replace("(price)", "(-price)"), 500_000_000, QueryEntry.NO_END);
        commitOutput("9 10 11 12");
        commitRows("replaced", "9 10 -11 -12");

        VerificationReport report = verifyOutput(VerificationOptions.IN_MEMORY);

        assertThat(report.differences()).isEmpty();
        assertThat(report.rowCounts()).containsEntry("replaced", 4L);
    }

    @Test
    void defersQueriesToFurtherPassesWhenMemoryIsLow() {
        input.addQuery("last", PRICES);
        commitOutput("9 10 11 12");
        commitRows("last", "9 10 11 12");
        OutputVerifier verifier = new OutputVerifier(
                input.getStore(), input::getCatalog, Namespace.DEFAULT, VerificationOptions.IN_MEMORY, () -> true);
        assertThat(verifier.runVerification()).isEqualTo(verifyOutput(VerificationOptions.IN_MEMORY));

        commitRows("last", "12");
        assertThat(verifier.runVerification().formatText()).contains("bullpen.results.last", "is a duplicate");
    }

    /** The row with the price 10 fails before the frame, in its key, or after it. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            ; symbol; WHERE 0 / (price - 10) = 0
            ; CASE WHEN 0 / (price - 10) = 0 THEN symbol END;
            + CAST(0 / (price - 10) AS INT); symbol;
            """)
    void requiresEachErrorOnceIfKeysAreComparedInShards(String term, String key, String condition) {
        input.applyChange(new CatalogChange.RemoveQuery(2));
        input.addQuery(
                "failing",
                "SELECT MAX(price) OVER (PARTITION BY %s ORDER BY ts ROWS 0 PRECEDING) %s AS p FROM trades %s"
                        .formatted(key, Objects.toString(term, ""), Objects.toString(condition, "")));
        String errorRecord = ERROR_RECORD.replace(
                "\"query_id\":2", "\"query_id\":" + input.getCatalog().queries().lastKey());
        commitOutput("9 10 11 12");
        commitRows("failing", "9 11 12");
        OutputVerifier verifier = new OutputVerifier(
                input.getStore(), input::getCatalog, Namespace.DEFAULT, VerificationOptions.IN_MEMORY, () -> true);
        assertThat(verifier.runVerification().formatText()).contains("bullpen.errors", "is missing");

        input.appendRecord("bullpen.errors", 0, null, errorRecord);
        assertThat(verifier.runVerification().formatText())
                .contains("7 rows", "1 error", "The committed output equals");

        input.appendRecord("bullpen.errors", 0, null, errorRecord);
        assertThat(verifier.runVerification().formatText()).contains("bullpen.errors", "is a duplicate");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForOutputAndAcceptsNewerRowsOnlyFromNewerInput(boolean liveFeed) {
        commitOutput("9");
        AtomicInteger fetchCount = new AtomicInteger();
        RecordStore store = new ObservedStore(input.getStore(), topic -> {
            if (topic.equals("bullpen.results.prices") && fetchCount.incrementAndGet() == 5) {
                if (liveFeed) {
                    input.appendTrade(0, "A", 16, 1450);
                    input.appendTrade(1, "A", 17, 1450);
                }
                commitRows("prices", "10 11 12 14");
            }
        });
        VerificationOptions options =
                new VerificationOptions(Duration.ofMinutes(1), List.of(), null, true, Parallelism.CALLING_THREAD);

        VerificationReport report = OutputVerifier.verifyRecords(store, input.getCatalog(), Namespace.DEFAULT, options);

        assertThat(report.rowCount()).isEqualTo(4);
        assertThat(report.isSuccess()).isEqualTo(liveFeed);
    }

    @Test
    void comparesManyBatchesInFullOrAsSample() {
        commitOutput("9 10 11 12 14 15");
        int rowCount = 120_000;
        for (int index = 0; index < rowCount; index++) {
            String symbol = "S" + index % 1000;
            input.appendTrade(index / 7 % 2, symbol, index + 20, 2000 + index / 3);
            input.appendRecord("bullpen.results.prices", index % 2, symbol, formatRow(Integer.toString(index + 20)));
        }
        input.appendTrade(0, "A", 1, 100_000);
        input.appendTrade(1, "A", 1, 100_000);
        VerificationOptions options = VerificationOptions.of(Duration.ZERO);

        VerificationReport full = verifyOutput(options);
        VerificationReport sampled = verifyOutput(options.withSample(2, 0.1, 7));

        assertThat(List.of(full, sampled)).allMatch(VerificationReport::isSuccess);
        assertThat(full.rowCount()).isEqualTo(rowCount + 6L);
        assertThat(sampled.keyCount()).isBetween(50L, 150L);
        IntStream.range(0, 1000)
                .forEach(key -> input.appendRecord("bullpen.results.prices", key % 2, "S" + key, formatRow("1")));
        assertFailure(options.withSample(2, 0.1, 7), "seed 7", "is a duplicate");
    }

    @Test
    void samplesTheMostFrequentKeyOfAnUnfilteredFrame() {
        commitOutput("9 10 11 12 14 15");
        // This query alone has enough rows for a sample, and they are right.
        input.addQuery("filtered", PRICES + " WHERE price = 7");
        for (int index = 0; index < 24_000; index++) {
            String symbol = index % 2 == 0 ? "HOT" : "S" + index % 1000;
            input.appendTrade(0, symbol, 7, 2000 + index);
            input.appendRecord("bullpen.results.filtered", 0, symbol, formatRow("7"));
            input.appendRecord("bullpen.results.prices", 0, symbol, formatRow(index == 23_998 ? "8" : "7"));
        }
        input.appendTrade(0, "A", 1, 100_000);
        input.appendTrade(1, "A", 1, 100_000);

        for (int seed = 0; seed < 5; seed++) {
            assertFailure(
                    VerificationOptions.IN_MEMORY.withSample(1, 0.002, seed), "HOT", "in 1 queries", "fraction 0.002");
        }
    }

    @Test
    void enlargesASampleWithTooFewRows() {
        commitOutput("9 10 11 12");
        VerificationOptions options = VerificationOptions.IN_MEMORY.withSample(1, 0.002, 1);

        assertThat(verifyOutput(options).formatText())
                .contains("4 rows of 1 result keys in 2 queries", "key fraction 1.0", "equals the reference");
        input.appendRecord("bullpen.results.prices", 0, "B", formatRow("1"));
        assertFailure(options, "bullpen.results.prices");
    }

    /** Tells {@code observer} the topic of each fetch before it runs. */
    private record ObservedStore(RecordStore store, Consumer<String> observer) implements RecordStore {
        @Override
        public List<OffsetRange> listOffsets(String topic) {
            return store.listOffsets(topic);
        }

        @Override
        public List<RecordStore.Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis) {
            observer.accept(requests.getFirst().partition().topic());
            return store.fetchPages(requests, maxWaitMillis);
        }
    }

    /** Adds the query {@code newer}, which starts after the late record, and removes the first source records. */
    private void addQueryAfterRetention() {
        input.addQuery("newer", PRICES, 1_000_000_000, QueryEntry.NO_END);
        input.applyChange(input.getCatalog()
                .queries()
                .lastEntry()
                .getValue()
                .withDataflow(0, List.of(new SourcePoint(0, 3, 300_000_000), new SourcePoint(1, 2, 300_000_000))));
        input.appendTrade(0, "A", 1, 100_000);
        input.appendTrade(1, "A", 1, 100_000);
        commitRows("newer", "14 15");
        input.expireRecords("trades", 1);
    }

    /** In the deleted topic of {@code prices}, {@code completePartition} had all rows, and the other one had none. */
    private void recordDeletion(int completePartition) {
        recordDeletion(completePartition, 0);
    }

    private void recordDeletion(int completePartition, int lastVersionId) {
        input.applyChange(new QueryFailure(
                "bullpen.results.prices",
                "its topic was deleted",
                0,
                lastVersionId,
                /* topicDeleted= */ true,
                IntStream.range(-1, 2)
                        .mapToObj(output -> Position.atTime(output == completePartition ? 900_000_000 : 0))
                        .toList(),
                QueryEntry.NO_END,
                new TreeMap<>(),
                /* reported= */ false,
                /* followsDrop= */ false,
                List.of()));
    }

    private void commitOutput(String prices) {
        commitRows("prices", prices);
        SIDE_RECORDS.keySet().forEach(this::commitSideRecord);
    }

    private void commitRows(String queryName, String prices) {
        for (String price : prices.split(" ", -1)) {
            input.appendRecord("bullpen.results." + queryName, 0, "A", formatRow(price));
        }
    }

    private void commitSideRecord(String topic) {
        input.appendRecord(topic, 0, null, SIDE_RECORDS.get(topic));
    }

    private static String formatRow(String price) {
        return "{\"p\":" + price + "}";
    }

    private VerificationReport verifyOutput(VerificationOptions options) {
        return OutputVerifier.verifyRecords(input.getStore(), input.getCatalog(), Namespace.DEFAULT, options);
    }

    private void assertFailure(VerificationOptions options, String... expectedParts) {
        VerificationReport report = verifyOutput(options);
        assertThat(report.formatText()).contains("FAILED").contains(expectedParts);
        assertThat(report.isSuccess()).isFalse();
    }
}
