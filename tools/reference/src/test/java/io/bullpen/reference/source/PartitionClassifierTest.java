package io.bullpen.reference.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.StoredInput;
import io.bullpen.reference.store.CommittedRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionClassifierTest {
    private static final long KAFKA_MILLIS = 10_000;

    private PartitionClassifier classifier = createClassifier("", 0, List.of());
    private long nextOffset;

    @Test
    void marksOnlyRecordsStrictlyBelowWatermarkAsLate() {
        assertThat(classifyTrades(500, 300, 299)).containsExactly("Accepted", "Accepted", "LATE");
    }

    @Test
    void capsWatermarkAtKafkaTimestampAndRejectsBeyondSkew() {
        assertThat(classifyTrades(70_001, 0, 70_000, 9_801, 9_800))
                .containsExactly("FUTURE_TIMESTAMP", "Accepted", "Accepted", "Accepted", "LATE");
    }

    @Test
    void rejectsBeyondSkewOfArrivalBoundOnlyWithinItsOffsets() {
        classifier = createClassifier(
                "",
                0,
                List.of(),
                new ArrivalBound(0, new OffsetRange(1, 3), 0),
                new ArrivalBound(1, new OffsetRange(0, 9), 0));

        assertThat(classifyTrades(60_001, 60_001, 60_000, 60_001))
                .containsExactly("Accepted", "FUTURE_TIMESTAMP", "Accepted", "Accepted");
    }

    @Test
    void ignoresKafkaTimestampIfSkewIsOff() {
        classifier = createClassifier(", 'max-future-skew' = 'off'", 0, List.of());

        assertThat(classifyTrades(900_000, 899_799)).containsExactly("Accepted", "LATE");
    }

    @Test
    void appliesAdvanceOfOwnPartitionFromItsOffset() {
        classifier = createClassifier(
                "", 0, List.of(new SourcePoint(1, 0, Long.MAX_VALUE), new SourcePoint(0, 1, 2_000_000_000)));

        assertThat(classifyTrades(1999, 1999, 2000)).containsExactly("Accepted", "LATE", "Accepted");
    }

    @ParameterizedTest
    @CsvSource({
        "1970-01-01T00:00:05Z, Heartbeat,        5000",
        "1970-01-01T00:00:30Z, Heartbeat,        9801",
        "1970-01-01T00:02:00Z, FUTURE_TIMESTAMP,",
        "noon,                 INVALID_RECORD,",
        ",                     INVALID_RECORD,"
    })
    void classifiesRecordsWithoutValue(String header, String expectedOutcome, Long expectedMillis) {
        assertThat(classifyRecord(null, header)).isEqualTo(expectedOutcome);
        assertThat(classifier.getWatermarkNanos())
                .isEqualTo(expectedMillis == null ? Long.MIN_VALUE : expectedMillis * 1_000_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'price': 1}",
                "{'ts': '1970-01-01 00:00:01'}",
                "{'price': 1, 'ts': 1000}",
                "{'price': 1e9, 'ts': '1970-01-01 00:00:01'}",
                "{'price': 1e999999999, 'ts': '1970-01-01 00:00:01'}",
                "{'price': 1, 'ts': '1970-01-01 00:00:01'} {}"
            })
    void rejectsInvalidRecord(String json) {
        assertThat(classifyRecord(json.replace('\'', '"'), null)).isEqualTo("INVALID_RECORD");
    }

    /** Kafka's murmur2 of "foobar" is -790332482, and the CRC-32 of "123456789" is 3421780262. */
    @ParameterizedTest
    @CsvSource({"murmur2, foobar, 166", "crc32, 123456789, 262"})
    void acceptsKeyOnlyInItsPartition(String partitioner, String symbol, int expectedPartition) {
        String options = ", 'partitioned-by' = 'symbol', 'partitioner' = '%s'".formatted(partitioner);
        String trade = StoredInput.formatTrade(symbol, 1, 0);

        classifier = createClassifier(options, expectedPartition, List.of());
        assertThat(classifyRecord(trade, null)).isEqualTo("Accepted");
        classifier = createClassifier(options, expectedPartition + 1, List.of());
        assertThat(classifyRecord(trade, null)).isEqualTo("WRONG_PARTITION");
    }

    @ParameterizedTest
    @CsvSource({"1048576, Accepted", "1048577, INVALID_RECORD"})
    void limitsValueSize(int byteCount, String expectedOutcome) {
        String trade = StoredInput.formatTrade("A", 1, 0);
        assertThat(classifyRecord(trade + " ".repeat(byteCount - trade.length()), null))
                .isEqualTo(expectedOutcome);
    }

    private List<String> classifyTrades(long... timesMillis) {
        return Arrays.stream(timesMillis)
                .mapToObj(millis -> classifyRecord(StoredInput.formatTrade("A", 1, millis), null))
                .toList();
    }

    private String classifyRecord(String value, String header) {
        RecordOutcome outcome = classifier.classifyRecord(new CommittedRecord(
                nextOffset++,
                KAFKA_MILLIS,
                null,
                StoredInput.encodeText(value),
                header == null ? Map.of() : Map.of(CommittedRecord.HEARTBEAT_HEADER, StoredInput.encodeText(header))));
        return outcome instanceof RecordOutcome.Excluded excluded
                ? excluded.reason().name()
                : outcome.getClass().getSimpleName();
    }

    /** Creates the classifier of one of 1,000 partitions. */
    private static PartitionClassifier createClassifier(
            String options, int partition, List<SourcePoint> advances, ArrivalBound... bounds) {
        StreamTable parsed = StoredInput.parseTable("'format' = 'json'" + options);
        SourcePartitioning declared = parsed.partitioning();
        StreamTable table = new StreamTable(
                parsed.name(),
                parsed.columns(),
                parsed.timeColumnIndex(),
                parsed.latenessNanos(),
                parsed.topic(),
                parsed.format(),
                parsed.maxFutureSkewNanos(),
                null,
                declared == null ? null : new SourcePartitioning(declared.columnIndex(), declared.partitioner(), 1000),
                parsed.options());
        return new PartitionClassifier(table, SchemaHistory.EMPTY, partition, advances, List.of(bounds), List.of());
    }
}
