package io.bullpen.reference.audit;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.LogService;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * What an audit takes from a cluster that may be running.
 *
 * @param catalog has every watermark advance that the readers applied before {@code checkpoints}
 * @param checkpoints the last complete checkpoint of each dataflow of {@code catalog}
 * @param sideOutputOffsets by dataflow ID and partition ID, the source offset below which its side outputs are committed
 */
public record AuditSnapshot(
        Catalog catalog, List<ReplayMark> checkpoints, Map<Integer, Map<Integer, Long>> sideOutputOffsets) {
    /** Reads the checkpoints of the dataflows of {@code catalog}, and then the advances recorded up to them. */
    public static CompletableFuture<AuditSnapshot> readSnapshot(LogService log, Namespace namespace, Catalog catalog) {
        return Futures.collectAll(catalog.dataflows().values().stream()
                        .map(dataflow -> PositionLog.readRecovery(
                                        log, namespace, dataflow.id(), dataflow.proposeGeneration(), List.of())
                                .thenApply(recovery -> Map.entry(dataflow.id(), recovery)))
                        .toList())
                .thenCompose(recoveries -> CatalogLog.readCatalog(log, namespace)
                        .thenApply(latest -> createSnapshot(copyAdvances(latest, catalog), recoveries)));
    }

    private static AuditSnapshot createSnapshot(
            Catalog catalog, List<Map.Entry<Integer, Generation.Recovery>> recoveries) {
        List<ReplayMark> checkpoints = new ArrayList<>();
        Map<Integer, Map<Integer, Long>> sideOutputOffsets = new HashMap<>();
        for (Map.Entry<Integer, Generation.Recovery> entry : recoveries) {
            var checkpoint = entry.getValue().checkpoint();
            checkpoints.add(
                    new ReplayMark(entry.getKey(), checkpoint.position().timeNanos(), checkpoint.replayPoints()));
            sideOutputOffsets.put(entry.getKey(), entry.getValue().sideOutputOffsets());
        }
        return new AuditSnapshot(catalog, checkpoints, sideOutputOffsets);
    }

    private static Catalog copyAdvances(Catalog source, Catalog target) {
        return target.apply(source.streams().values().stream()
                .<CatalogChange>map(stream ->
                        new CatalogChange.AdvanceWatermarks(stream.table().name(), stream.advances()))
                .toList());
    }
}
