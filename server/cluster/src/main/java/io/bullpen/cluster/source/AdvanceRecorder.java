package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.log.LogService;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Records the leader's own watermark advances at the ends of silent partitions. */
record AdvanceRecorder(ClusterControl control, LogService log) {
    /**
     * Records those of {@code advances} whose offset is still the end of its partition under a hold of the readers. Otherwise a
     * reader may have accepted a record that the advance makes late.
     *
     * @param holdListener runs when the readers are held
     */
    CompletableFuture<Catalog> recordAdvances(
            StreamEntry stream, List<SourcePoint> advances, @Nullable Long idleDelayNanos, Runnable holdListener) {
        String table = stream.table().name();
        List<Integer> dataflowIds = control.getCatalog().listDataflows(table).stream()
                .map(DataflowEntry::id)
                .toList();
        ClusterControl.Update confirmation = (catalog, _) -> {
            holdListener.run();
            return log.listOffsets(stream.table().topic()).thenApply(latest -> {
                List<SourcePoint> confirmed = advances.stream()
                        .filter(point ->
                                point.offset() == latest.get(point.partition()).end())
                        .toList();
                boolean sameTable =
                        dataflowIds.stream().anyMatch(id -> catalog.dataflows().containsKey(id));
                return sameTable
                        ? List.of(new CatalogChange.AdvanceWatermarks(table, confirmed, idleDelayNanos))
                        : List.of();
            });
        };
        return control.updateCatalog(new ClusterControl.Hold.Readers(table), confirmation);
    }
}
