package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.session.lookup.CatalogLookup;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Creates and removes the dataflows of a stream so that exactly one of them commits the side outputs of each offset:
 * the primary dataflow from where it started, and a dataflow that reads history below that.
 */
final class Dataflows {
    private Dataflows() {}

    static Optional<DataflowEntry> findPrimary(Catalog catalog, String table) {
        return CatalogLookup.listDataflows(catalog, table).stream()
                .filter(DataflowEntry::primary)
                .findFirst();
    }

    static DataflowEntry createDataflow(
            Catalog catalog, int id, String table, long startNanos, List<SourcePoint> points) {
        List<DataflowEntry> others = CatalogLookup.listDataflows(catalog, table);
        others.forEach(Dataflows::checkHealthy);
        boolean primary = findPrimary(catalog, table).isEmpty();
        // A partition that the catalog does not have yet joins later, with a recorded watermark.
        List<SourcePoint> startPoints =
                points.stream().limit(catalog.getStream(table).partitionCount()).toList();
        Map<Integer, OffsetRange> sideOutputRanges = new TreeMap<>();
        for (SourcePoint point : startPoints) {
            List<OffsetRange> covered = others.stream()
                    .flatMap(other -> other.findSideOutputRange(point.partition()).stream())
                    .toList();
            OffsetRange range =
                    primary ? findRangeAbove(covered, point.offset()) : findRangeBelow(covered, point.offset());
            if (range.start() < range.end()) {
                sideOutputRanges.put(point.partition(), range);
            }
        }
        return new DataflowEntry(id, table, startNanos, startPoints, sideOutputRanges, primary, List.of(), null, null);
    }

    static void checkHealthy(DataflowEntry dataflow) {
        if (dataflow.error() != null) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "queries on table \"%s\" have failed (%s); run ALTER TABLE \"%1$s\" RESUME AFTER GAP, or drop those that SHOW QUERIES lists as failed first"
                            .formatted(dataflow.table(), dataflow.error()));
        }
    }

    /** Removes the newest first, so that after a failure no dataflow remains that relies on a removed one. */
    static CompletableFuture<Catalog> removeDataflows(ChangeContext context, List<DataflowEntry> dataflows) {
        CompletableFuture<Catalog> removed =
                CompletableFuture.completedFuture(context.control().getCatalog());
        for (DataflowEntry dataflow : dataflows.reversed()) {
            removed = removed.thenCompose(_ -> context.control().removeDataflow(dataflow.id(), _ -> true));
        }
        return removed;
    }

    private static OffsetRange findRangeAbove(List<OffsetRange> covered, long startOffset) {
        return new OffsetRange(
                covered.stream().mapToLong(OffsetRange::end).reduce(startOffset, Math::max), Long.MAX_VALUE);
    }

    private static OffsetRange findRangeBelow(List<OffsetRange> covered, long startOffset) {
        return new OffsetRange(
                startOffset,
                covered.stream().mapToLong(OffsetRange::start).min().orElseThrow());
    }
}
