package io.bullpen.reference;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.reference.encoding.RowFormats;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.execution.QueryTree;
import io.bullpen.reference.execution.ReferenceQuery;
import io.bullpen.reference.execution.RowOutput;
import io.bullpen.reference.execution.SourceSelector;
import io.bullpen.reference.source.MergedScan;
import io.bullpen.reference.source.SourceSnapshot;
import io.bullpen.reference.store.LogRecordStore;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.reference.verification.QueryVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The reference run of one query over the stored input. */
public final class ExpectedRows {
    private ExpectedRows() {}

    /**
     * Passes each final row of every version of query {@code queryName} to {@code printer}, as JSON and in event order.
     * Returns a sentence about the rows that it has omitted, if there are any.
     */
    public static Optional<String> printRows(
            LogService log, Namespace namespace, String queryName, Consumer<String> printer) {
        try (LogRecordStore store = new LogRecordStore(log)) {
            return printRows(store, () -> store.readCatalog(namespace), queryName, printer);
        }
    }

    static Optional<String> printRows(
            RecordStore store, Supplier<Catalog> catalogReader, String queryName, Consumer<String> printer) {
        Map<String, List<OffsetRange>> rangesByTable = new TreeMap<>();
        QueryVersions.findByName(catalogReader.get(), queryName)
                .getNewest()
                .query()
                .plan()
                .getStreams()
                .forEach(table -> rangesByTable.put(table.name(), store.listOffsets(table.topic())));
        Catalog catalog = catalogReader.get();
        QueryVersions query = QueryVersions.findByName(catalog, queryName);
        List<QueryEntry> versions = query.entries();
        QueryTree tree = new QueryTree(
                versions.stream().map(entry -> ReferenceQuery.of(entry, null)).toList(),
                catalog.references(),
                Parallelism.CALLING_THREAD);
        rangesByTable.keySet().forEach(table -> SourceSnapshot.checkTopicId(store, catalog.getStream(table)));
        List<SourceSnapshot> sources = new ArrayList<>();
        rangesByTable.forEach((table, ranges) -> sources.add(SourceSnapshot.of(catalog, table, ranges, versions)));
        try (MergedScan scan = new MergedScan(store, sources, _ -> SourceSelector.ALL_ROWS, Parallelism.ALL_CORES)) {
            for (MergedScan.Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
                List<RowOutput> outputs = tree.processRows(batch.rows(), batch.watermarkNanos());
                for (int index = 0; index < versions.size(); index++) {
                    for (EventRow row : outputs.get(index).rows()) {
                        printer.accept(RowFormats.formatJson(
                                row.values(), versions.get(index).query().plan().columns()));
                    }
                }
            }
        }
        boolean hasEarlierVersions =
                !QueryLineage.of(catalog, query.getNewest()).versions().equals(versions);
        return query.explainOmission(catalog)
                .or(() -> hasEarlierVersions
                        ? Optional.of("The rows of query \"%s\" before the deletion of its topic are omitted."
                                .formatted(queryName))
                        : Optional.empty());
    }
}
