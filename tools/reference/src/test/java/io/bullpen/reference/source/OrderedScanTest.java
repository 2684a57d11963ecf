package io.bullpen.reference.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.reference.StoredInput;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.execution.SourceSelector;
import io.bullpen.reference.store.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OrderedScanTest {
    private static final int ROWS_PER_MILLI = 20;
    private static final int ROWS_PER_PARTITION = 20_000;
    private static final int ROWS_PER_PAGE = 500;

    /** Returns small pages, and records how many partitions each fetch had. */
    private record PagedStore(RecordStore store, List<Integer> partitionCounts) implements RecordStore {
        @Override
        public List<OffsetRange> listOffsets(String topic) {
            return store.listOffsets(topic);
        }

        @Override
        public List<Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis) {
            if (!requests.isEmpty()) {
                partitionCounts.add(requests.size());
            }
            return store.fetchPages(requests, maxWaitMillis).stream()
                    .map(page -> page.records().stream().limit(ROWS_PER_PAGE).toList())
                    .map(records -> new Page(records, records.getLast().offset() + 1))
                    .toList();
        }
    }

    /** Each partition always has 4,000 rows within the allowed lateness, and the two watermarks are never equal. */
    @Test
    void fetchesPartitionsTogetherWhenManyRowsAreNotFinal() {
        StoredInput input = new StoredInput();
        for (int row = 0; row < ROWS_PER_PARTITION; row++) {
            input.appendTrade(0, "A", row, row / ROWS_PER_MILLI);
            input.appendTrade(1, "B", row, row / ROWS_PER_MILLI + 1);
        }
        PagedStore store = new PagedStore(input.getStore(), new ArrayList<>());
        SourceSnapshot source = SourceSnapshot.of(input.getCatalog(), "trades", store.listOffsets("trades"), List.of());

        List<EventRow> rows = new ArrayList<>();
        try (OrderedScan scan = new OrderedScan(store, source, SourceSelector.ALL_ROWS, Parallelism.CALLING_THREAD)) {
            for (OrderedScan.Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
                rows.addAll(batch.rows());
            }
        }

        // The table's watermark is 799 ms, and the second partition begins at 1 ms.
        assertThat(rows).hasSize((799 + 798) * ROWS_PER_MILLI).isSortedAccordingTo(EventRow.EVENT_ORDER);
        assertThat(store.partitionCounts()).containsOnly(2);
    }

    @Test
    void returnsTheSameRecordsIfFewRowsMayWait() {
        StoredInput input = new StoredInput();
        Random random = new Random(1);
        for (int row = 0; row < 6000; row++) {
            input.appendTrade(random.nextInt(2), "A", row, row / 10 + random.nextInt(25) * 10);
        }
        List<String> expected = scanRecords(input, Long.MAX_VALUE);

        assertThat(expected).anyMatch(line -> line.startsWith("LATE"));
        for (long maxBytes : new long[] {1, 60_000, 300_000}) {
            assertThat(scanRecords(input, maxBytes)).isEqualTo(expected);
        }
    }

    @Test
    void countsTheLengthOfStringsTowardsTheLimitOfWaitingRows() {
        assertThat(countRepeatedFetches("A".repeat(2000))).isGreaterThan(countRepeatedFetches("A"));
    }

    private static int countRepeatedFetches(String symbol) {
        StoredInput input = new StoredInput();
        for (int row = 0; row < 4000; row++) {
            input.appendTrade(row % 2, symbol, row, row / 10);
        }
        PagedStore store = new PagedStore(input.getStore(), new ArrayList<>());
        scanRecords(input, store, Long.MAX_VALUE);
        int unlimitedCount = store.partitionCounts().size();
        scanRecords(input, store, 2 << 20);
        return store.partitionCounts().size() - 2 * unlimitedCount;
    }

    private static List<String> scanRecords(StoredInput input, long maxBytes) {
        return scanRecords(input, new PagedStore(input.getStore(), new ArrayList<>()), maxBytes);
    }

    private static List<String> scanRecords(StoredInput input, PagedStore store, long maxBytes) {
        SourceSnapshot source = SourceSnapshot.of(input.getCatalog(), "trades", store.listOffsets("trades"), List.of());
        List<String> rows = new ArrayList<>();
        List<String> excluded = new ArrayList<>();
        long watermarkNanos = Long.MIN_VALUE;
        try (OrderedScan scan =
                new OrderedScan(store, source, SourceSelector.ALL_ROWS, Parallelism.CALLING_THREAD, maxBytes)) {
            for (OrderedScan.Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
                for (EventRow row : batch.rows()) {
                    assertThat(row.timeNanos()).isBetween(watermarkNanos, batch.watermarkNanos() - 1);
                    rows.add(row.partition() + "/" + row.offset());
                }
                batch.excludedRecords()
                        .forEach(record -> excluded.add("%s %d/%d %d"
                                .formatted(
                                        record.reason(),
                                        record.partition(),
                                        record.record().offset(),
                                        record.watermarkNanos())));
                watermarkNanos = batch.watermarkNanos();
            }
        }
        rows.add("watermark " + watermarkNanos);
        return Stream.concat(rows.stream(), excluded.stream().sorted()).toList();
    }
}
