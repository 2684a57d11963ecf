package io.bullpen.reference.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.StoredInput;
import io.bullpen.reference.encoding.RowFormats;
import io.bullpen.reference.execution.LastRowSelection;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.execution.ReferenceQuery;
import io.bullpen.reference.execution.SourceSelector;
import io.bullpen.reference.source.OrderedScan;
import io.bullpen.reference.source.SourceSnapshot;
import io.bullpen.reference.store.RecordStore;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LastRowSelectionTest {
    private static final long START_MILLIS =
            Instant.parse("2027-01-08T00:00:00Z").toEpochMilli();

    private final StoredInput input = new StoredInput();
    private final StreamTable table = StoredInput.parseTable("prices", "'format' = 'avro', 'max-future-skew' = 'off'");

    @Test
    void keepsTheLastAcceptedRowOfEachKeyAndSnapshot() {
        input.applyChange(new StreamEntry(table, "id", 2, List.of(), Map.of()));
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
        List<QueryEntry> entries = List.copyOf(input.getCatalog().queries().values());
        LastRowSelection selection = LastRowSelection.tryCreate(List.of(ReferenceQuery.of(entries.getFirst(), null)));

        assertThat(readPrices(entries, selection.getRecorder())).isEmpty();
        assertThat(readPrices(entries, selection)).containsExactly(2, 4, 3, 7);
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
