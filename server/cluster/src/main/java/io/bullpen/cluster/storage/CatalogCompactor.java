package io.bullpen.cluster.storage;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.Scope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces the history in the catalog topic by a snapshot, which bounds the topic and what a starting node reads. */
public record CatalogCompactor(ClusterControl control, CatalogLog catalogLog, Scope term) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogCompactor.class);
    private static final int POLL_MILLIS = 60_000;

    public void start() {
        term.repeatWithDelay(
                POLL_MILLIS, () -> catalogLog.isSnapshotDue() ? compactCatalog() : CompletableFuture.allOf());
    }

    /** After a failure between the two steps, the next compaction deletes the records. */
    private CompletableFuture<Void> compactCatalog() {
        return control.recordChanges(_ -> List.of(new CatalogChange.TakeSnapshot()))
                .thenCompose(_ -> catalogLog.deleteHistory())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOGGER.warn("Cannot delete old catalog records yet: {}", failure.getMessage());
                    }
                });
    }
}
