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
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        VerifierMemoryTest.class.getName())
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .contains("differences: []");
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] arguments) {
        StoredInput input = new StoredInput();
        input.addQuery("prices", "SELECT price FROM trades");
        VerificationReport report = OutputVerifier.verifyRecords(
                new BurstStore(), input.getCatalog(), Namespace.DEFAULT, VerificationOptions.IN_MEMORY);
        System.out.println("differences: " + report.differences());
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
