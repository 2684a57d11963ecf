package io.bullpen.reference.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Namespace;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.reference.StoredInput;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.RecordStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VerifierMemoryTest {
    private static final int ROW_COUNT = 1_000_000;
    private static final int PAGE_ROW_COUNT = 1000;

    @Test
    void verifiesMoreRowsWithinTheLatenessThanFitInTheHeap() throws IOException {
        assertThat(runInSmallHeap("burst")).contains("differences: []");
    }

    @Test
    void verifiesAQueryWithMoreKeysThanFitInTheHeap() throws IOException {
        assertThat(runInSmallHeap("keys")).contains("100,000 rows", "The committed output equals");
    }

    @Test
    void verifiesQueriesWhoseRowsOfOneBatchExceedTheHeap() throws IOException {
        assertThat(runInSmallHeap("rows")).contains("480 rows", "The committed output equals");
    }

    private static String runInSmallHeap(String workload) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        VerifierMemoryTest.class.getName(),
                        workload)
                .redirectErrorStream(true)
                .start();
        try {
            return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] arguments) {
        StoredInput input = new StoredInput();
        RecordStore store = switch (arguments[0]) {
            case "keys" -> {
                input.addQuery(
                        "frames",
                        "SELECT MAX(symbol) OVER (PARTITION BY symbol ORDER BY ts ROWS 9 PRECEDING) AS s FROM trades");
                input.addQuery("windows", """
                        SELECT symbol AS s FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' HOUR)
                        GROUP BY symbol, window_start, window_end HAVING COUNT(*) = 1""");
                yield new SymbolStore(50_000, 1500, true);
            }
            case "rows" -> {
                for (int index = 0; index < 60; index++) {
                    input.addQuery("copy_" + index, "SELECT symbol AS s FROM trades");
                }
                yield new SymbolStore(8, 300_000, false);
            }
            default -> {
                input.addQuery("prices", "SELECT price FROM trades");
                yield new BurstStore();
            }
        };
        VerificationReport report = new OutputVerifier(
                        store,
                        input::getCatalog,
                        Namespace.DEFAULT,
                        VerificationOptions.IN_MEMORY,
                        ReferenceMemory::isMemoryLow)
                .runVerification();
        System.out.println("differences: " + report.differences() + "\n" + report.formatText());
    }

    /** Generates one trade and one result for each of {@code symbolCount} symbols, and then trades that make them final. */
    private record SymbolStore(int symbolCount, int symbolLength, boolean keyed) implements RecordStore {
        @Override
        public List<OffsetRange> listOffsets(String topic) {
            return topic.equals("trades")
                    ? List.of(new OffsetRange(0, symbolCount + 1L), new OffsetRange(0, 1))
                    : List.of(new OffsetRange(0, topic.contains("results") ? symbolCount : 0));
        }

        @Override
        public List<Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis) {
            return requests.stream().map(this::fetchPage).toList();
        }

        private Page fetchPage(PartitionFetch request) {
            String topic = request.partition().topic();
            long endOffset = listOffsets(topic).get(request.partition().index()).end();
            long nextOffset = Math.min(endOffset, request.offset() + Math.ceilDiv(request.maxBytes(), symbolLength));
            return new Page(
                    LongStream.range(request.offset(), nextOffset)
                            .mapToObj(
                                    offset -> createRecord(topic, offset, offset == endOffset - 1 ? 4_000_000 : offset))
                            .toList(),
                    nextOffset);
        }

        private CommittedRecord createRecord(String topic, long offset, long timeMillis) {
            String symbol = "x".repeat(symbolLength) + offset;
            String value = topic.equals("trades")
                    ? StoredInput.formatTrade(symbol, 1, timeMillis)
                    : "{\"s\":\"" + symbol + "\"}";
            return new CommittedRecord(
                    offset,
                    StoredInput.APPEND_MILLIS,
                    keyed ? StoredInput.encodeText(symbol) : null,
                    StoredInput.encodeText(value),
                    Map.of());
        }
    }

    /** Generates trades that all have one event time, so none is final. */
    private static final class BurstStore implements RecordStore {
        private final byte[] trade = StoredInput.encodeText(StoredInput.formatTrade("A", 100, 1000));

        @Override
        public List<OffsetRange> listOffsets(String topic) {
            return Collections.nCopies(2, new OffsetRange(0, topic.equals("trades") ? ROW_COUNT : 0));
        }

        @Override
        public List<Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis) {
            return requests.stream()
                    .map(request -> new Page(
                            LongStream.range(request.offset(), request.offset() + PAGE_ROW_COUNT)
                                    .mapToObj(offset -> new CommittedRecord(
                                            offset, StoredInput.APPEND_MILLIS, null, trade, Map.of()))
                                    .toList(),
                            request.offset() + PAGE_ROW_COUNT))
                    .toList();
        }
    }
}
