package io.bullpen.reference.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.StoredInput;
import io.bullpen.reference.encoding.AvroScanner;
import io.bullpen.reference.encoding.RowFormats;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.execution.ReferenceQuery;
import io.bullpen.reference.execution.SourceSelector;
import io.bullpen.reference.execution.TwoPassSelection;
import io.bullpen.reference.source.OrderedScan;
import io.bullpen.reference.source.SourceSnapshot;
import io.bullpen.reference.store.RecordStore;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TwoPassSelectionTest {
    private static final long START_MILLIS =
            Instant.parse("2027-01-08T00:00:00Z").toEpochMilli();

    private final StoredInput input = new StoredInput();
    private final StreamTable table = StoredInput.parseTable("prices", "'format' = 'avro', 'max-future-skew' = 'off'");

    @BeforeEach
    void createTable() {
        input.applyChange(new StreamEntry(table, "id", 2, List.of(), Map.of()));
    }

    @Test
    void keepsTheRowsThatCanReplaceARowOfASampledGroup() {
        input.addQuery(
                "counts",
                "SELECT price % 2, COUNT(*) FROM LATEST(TABLE prices, DESCRIPTOR(symbol), DESCRIPTOR(ts), INTERVAL '5' SECOND)"
                        + " WHERE price < 8 GROUP BY 1 EMIT CHANGES EVERY INTERVAL '1' SECOND");
        appendPrice(0, "A", 2, 100);
        appendPrice(1, "B", 4, 200);
        appendPrice(1, "A", 3, 1300);
        appendPrice(0, "C", 9, 1400);
        appendPrice(0, "A", 8, 2500);
        appendPrice(0, "D", 6, 9000);
        appendPrice(1, "D", 6, 9000);

        assertThat(selectPrices(key -> ((BigDecimal) key.getFirst()).signum() > 0))
                .containsExactly(2, 3, 8);
    }

    @Test
    void keepsTheLastAcceptedRowOfEachKeyAndSnapshot() {
        input.addQuery(
                "total",
                "SELECT SUM(price) FROM LATEST(TABLE prices, DESCRIPTOR(symbol)) EMIT CHANGES EVERY INTERVAL '1' SECOND");
        appendPrice(0, "A", 1, 100);
        appendPrice(1, "A", 2, 300);
        appendPrice(1, "B", 3, 400);
        appendPrice(0, "B", 4, 400);
        appendPrice(0, "A", 5, 1500);
        // It is late, and so hides no row.
        appendPrice(0, "A", 6, 900);
        appendPrice(0, "A", 7, 1600);
        appendPrice(0, "C", 8, 9000);
        appendPrice(1, "C", 9, 9000);

        assertThat(selectPrices(_ -> true)).containsExactly(2, 4, 3, 7);
    }

    private List<Integer> selectPrices(Predicate<List<Object>> keyFilter) {
        List<QueryEntry> entries = List.copyOf(input.getCatalog().queries().values());
        TwoPassSelection selection = TwoPassSelection.tryCreate(
                AvroScanner.canScan(table), List.of(ReferenceQuery.of(entries.getFirst(), keyFilter)), Map.of());
        assertThat(readPrices(entries, selection.getRecorder())).isEmpty();
        return readPrices(entries, selection);
    }

    private List<Integer> readPrices(List<QueryEntry> entries, SourceSelector selector) {
        RecordStore store = input.getStore();
        SourceSnapshot source = SourceSnapshot.of(input.getCatalog(), "prices", store.listOffsets("prices"), entries);
        List<Integer> prices = new ArrayList<>();
        try (var scan = new OrderedScan(store, source, selector, Parallelism.CALLING_THREAD)) {
            for (OrderedScan.Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
                batch.rows().forEach(row -> prices.add(((BigDecimal) row.values()[1]).intValue()));
            }
        }
        return prices;
    }

    private void appendPrice(int partition, String symbol, int price, long millis) {
        Object[] row = {symbol, BigDecimal.valueOf(price), (START_MILLIS + millis) * 1_000_000};
        input.appendBytes("prices", partition, null, RowFormats.encodeRow(row, table.columns(), DataFormat.AVRO));
    }
}
