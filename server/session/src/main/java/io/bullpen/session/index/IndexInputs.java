package io.bullpen.session.index;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.schema.ReferenceBudget;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.plan.table.ReferenceWriter;
import io.bullpen.session.read.QueryPreview;
import io.bullpen.session.select.AggregateOrderCheck;
import io.bullpen.session.select.LocalSelect;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Supplies the indexes that one {@code SELECT} scans or joins. */
public record IndexInputs(Indexes indexes, Catalog catalog, LogicalPlan plan) {
    /** Opens the rows of the scanned {@code index} that its first filter may accept. */
    public ResultCursor<List<@Nullable Object>> openScan(IndexEntry index) throws InterruptedException {
        if (AggregateOrderCheck.dependsOnOrder(plan)) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the rows of index \"%s\" have no order, and an aggregate depends on it; use ARG_MAX or ARG_MIN"
                            .formatted(index.name()));
        }
        return IndexRows.openRows(indexes, index, plan.findStream().columns(), LocalSelect.findScanFilter(plan));
    }

    /** Returns the catalog with a reference table for each joined index, which holds its current rows. */
    public Catalog copyJoinedIndexes(LongConsumer reservation) throws InterruptedException {
        MemoryCharge memory =
                new MemoryCharge(QueryPreview.MAX_MEBIBYTES, "the rows of the joined indexes", reservation);
        List<CatalogChange> copies = new ArrayList<>();
        for (ReferenceTable table : plan.listReferenceTables()) {
            IndexEntry index = catalog.indexes().get(table.name());
            if (index != null) {
                copies.add(new ReferenceEntry(table, List.of(copyRows(index, table, memory))));
            }
        }
        return copies.isEmpty() ? catalog : catalog.apply(copies);
    }

    private ReferenceEntry.Change copyRows(IndexEntry index, ReferenceTable table, MemoryCharge memory)
            throws InterruptedException {
        ReferenceWriter copy = new ReferenceWriter(table);
        try (IndexRows rows = IndexRows.openRows(indexes, index, table.columns(), null)) {
            for (var batch = rows.readBatch(); !batch.isEmpty(); batch = rows.readBatch()) {
                long previousBytes = copy.getUsedBytes();
                // A NULL key equals no other.
                batch.stream()
                        .filter(row -> table.primaryKeyIndexes().stream().allMatch(key -> row.get(key) != null))
                        .forEach(copy::upsertRow);
                memory.addBytes(ReferenceBudget.HEAP_FACTOR * (copy.getUsedBytes() - previousBytes));
            }
        }
        ReferenceVersion version = copy.finishVersion();
        return new ReferenceEntry.Change(
                Long.MIN_VALUE,
                true,
                List.of(),
                version.listTexts(1, version.getBounds().endRow()));
    }
}
