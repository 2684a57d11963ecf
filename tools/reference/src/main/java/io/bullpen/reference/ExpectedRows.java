package io.bullpen.reference;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.reference.encoding.RowFormats;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.execution.QueryTree;
import io.bullpen.reference.execution.ReferenceQuery;
import io.bullpen.reference.execution.SourceSelector;
import io.bullpen.reference.source.MergedScan;
import io.bullpen.reference.source.SourceSnapshot;
import io.bullpen.reference.store.LogRecordStore;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.reference.verification.QueryVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The reference run of one query over the stored input. */
public final class ExpectedRows {
    private ExpectedRows() {}

    /** Passes each final row of the newest query called {@code queryName} to {@code printer}, as JSON and in event order. */
    public static void printRows(LogService log, Namespace namespace, String queryName, Consumer<String> printer) {
        try (LogRecordStore store = new LogRecordStore(log)) {
            printRows(store, () -> store.readCatalog(namespace), queryName, printer);
        }
    }

    static void printRows(
            RecordStore store, Supplier<Catalog> catalogReader, String queryName, Consumer<String> printer) {
        Map<String, List<OffsetRange>> rangesByTable = new TreeMap<>();
        findQuery(catalogReader.get(), queryName)
                .query()
                .plan()
                .getStreams()
                .forEach(table -> rangesByTable.put(table.name(), store.listOffsets(table.topic())));
        Catalog catalog = catalogReader.get();
        QueryEntry entry = findQuery(catalog, queryName);
        QueryTree tree = new QueryTree(
                List.of(ReferenceQuery.of(entry, null)), catalog.references(), Parallelism.CALLING_THREAD);
        List<SourceSnapshot> sources = new ArrayList<>();
        rangesByTable.forEach((table, ranges) -> sources.add(SourceSnapshot.of(catalog, table, ranges)));
        try (MergedScan scan = new MergedScan(store, sources, _ -> SourceSelector.ALL_ROWS, Parallelism.ALL_CORES)) {
            for (MergedScan.Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
                for (EventRow row : tree.processRows(batch.rows(), batch.watermarkNanos())
                        .getFirst()
                        .rows()) {
                    printer.accept(RowFormats.formatJson(
                            row.values(), entry.query().plan().columns()));
                }
            }
        }
    }

    private static QueryEntry findQuery(Catalog catalog, String name) {
        return QueryVersions.findByName(catalog, name).getNewest();
    }
}
