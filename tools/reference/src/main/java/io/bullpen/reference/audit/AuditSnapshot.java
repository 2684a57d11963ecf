package io.bullpen.reference.audit;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.LogService;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What an audit takes from a cluster that may be running.
 *
 * @param catalog has every watermark advance that the readers applied before {@code checkpoints}
 * @param checkpoints the last complete checkpoint of each dataflow of {@code catalog}
 */
public record AuditSnapshot(Catalog catalog, List<ReplayMark> checkpoints) {
    /** Reads the checkpoints of the dataflows of {@code catalog}, and then the advances recorded up to them. */
    public static CompletableFuture<AuditSnapshot> readSnapshot(LogService log, Namespace namespace, Catalog catalog) {
        return Futures.collectAll(catalog.dataflows().values().stream()
                        .map(dataflow -> readCheckpoint(log, namespace, dataflow))
                        .toList())
                .thenCompose(checkpoints -> CatalogLog.readCatalog(log, namespace)
                        .thenApply(latest -> new AuditSnapshot(copyAdvances(latest, catalog), checkpoints)));
    }

    private static CompletableFuture<ReplayMark> readCheckpoint(
            LogService log, Namespace namespace, DataflowEntry dataflow) {
        return PositionLog.readRecovery(log, namespace, dataflow.id(), dataflow.proposeGeneration(), List.of())
                .thenApply(Generation.Recovery::checkpoint)
                .thenApply(checkpoint ->
                        new ReplayMark(dataflow.id(), checkpoint.position().timeNanos(), checkpoint.replayPoints()));
    }

    private static Catalog copyAdvances(Catalog source, Catalog target) {
        return target.apply(source.streams().values().stream()
                .<CatalogChange>map(stream ->
                        new CatalogChange.AdvanceWatermarks(stream.table().name(), stream.advances()))
                .toList());
    }
}
