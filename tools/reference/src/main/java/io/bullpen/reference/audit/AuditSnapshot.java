package io.bullpen.reference.audit;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * What an audit takes from a cluster that may be running.
 *
 * @param catalog has every watermark advance that the readers applied before {@code checkpoints}
 * @param checkpoints the last complete checkpoint of each dataflow of {@code catalog}
 * @param sideOutputOffsets by dataflow ID and partition ID, the source offset below which its side outputs are committed
 * @param truncations by table, a description of each partition that no longer has the records which a dataflow has read
 */
public record AuditSnapshot(
        Catalog catalog,
        List<ReplayMark> checkpoints,
        Map<Integer, Map<Integer, Long>> sideOutputOffsets,
        Map<String, Set<String>> truncations) {
    /**
     * Reads the checkpoints of the dataflows of {@code catalog}, and then the advances recorded up to them. The position topic of a
     * dataflow is deleted with it, so a read that fails after a merge or a drop is repeated with the latest catalog.
     */
    public static CompletableFuture<AuditSnapshot> readSnapshot(LogService log, Namespace namespace, Catalog catalog) {
        return readPositions(log, namespace, catalog)
                .exceptionallyCompose(failure -> CatalogLog.readCatalog(log, namespace)
                        .thenCompose(latest -> latest.dataflows()
                                        .keySet()
                                        .containsAll(catalog.dataflows().keySet())
                                ? CompletableFuture.failedFuture(failure)
                                : readSnapshot(log, namespace, latest)));
    }

    private static CompletableFuture<AuditSnapshot> readPositions(
            LogService log, Namespace namespace, Catalog catalog) {
        return Futures.collectAll(catalog.dataflows().values().stream()
                        .map(dataflow -> PositionLog.readRecovery(
                                        log, namespace, dataflow.id(), dataflow.proposeGeneration(), List.of())
                                .thenApply(recovery -> Map.entry(dataflow.id(), recovery)))
                        .toList())
                .thenCompose(recoveries -> findTruncations(log, catalog, recoveries)
                        .thenCompose(truncations -> CatalogLog.readCatalog(log, namespace)
                                .thenApply(latest ->
                                        createSnapshot(copyAdvances(latest, catalog), recoveries, truncations))));
    }

    /** A truncated partition can grow to the same offsets and counts again. Only its leader epochs then differ. */
    private static CompletableFuture<Map<String, Set<String>>> findTruncations(
            LogService log, Catalog catalog, List<Map.Entry<Integer, Generation.Recovery>> recoveries) {
        Map<String, Set<String>> truncations = new HashMap<>();
        LogReader reader = log.openReader();
        CompletableFuture<Void> probes = CompletableFuture.allOf();
        for (Map.Entry<Integer, Generation.Recovery> recovery : recoveries) {
            for (DataflowInput input : Objects.requireNonNull(
                            catalog.dataflows().get(recovery.getKey()))
                    .listInputs()) {
                for (Map.Entry<Integer, ReadPosition> read :
                        input.selectValues(recovery.getValue().readPositions()).entrySet()) {
                    StreamEntry stream = catalog.getStream(input.table());
                    var partition = new LogPartition(stream.table().topic(), read.getKey());
                    probes = probes.thenCompose(
                                    _ -> checkTruncated(log, reader, partition, stream.topicId(), read.getValue()))
                            .thenAccept(truncated -> {
                                if (truncated) {
                                    truncations
                                            .computeIfAbsent(input.table(), _ -> new TreeSet<>())
                                            .add(AuditReport.formatProblem(
                                                    input.table(),
                                                    partition.index(),
                                                    "it was truncated below offset %d, so it has lost records that were read"
                                                            .formatted(read.getValue()
                                                                    .offset())));
                                }
                            });
                }
            }
        }
        return probes.thenApply(_ -> truncations).whenComplete((_, _) -> reader.close());
    }

    /** Returns false also if retention has removed {@code position}, or if the topic does not exist. */
    private static CompletableFuture<Boolean> checkTruncated(
            LogService log, LogReader reader, LogPartition partition, String topicId, ReadPosition position) {
        return reader.fetch(List.of(PartitionFetch.createProbe(partition, topicId, position)), 0)
                .thenApply(_ -> false)
                .exceptionallyCompose(failure -> log.describeTopic(partition.topic())
                        .thenCompose(topic -> {
                            if (topic.isEmpty()
                                    || partition.index() >= topic.get().partitionCount()) {
                                return CompletableFuture.completedFuture(false);
                            }
                            return LogException.isDataMissing(failure)
                                    ? log.listOffsets(partition.topic())
                                            .thenApply(ranges -> ranges.get(partition.index())
                                                            .start()
                                                    <= position.offset())
                                    : CompletableFuture.failedFuture(failure);
                        }));
    }

    private static AuditSnapshot createSnapshot(
            Catalog catalog,
            List<Map.Entry<Integer, Generation.Recovery>> recoveries,
            Map<String, Set<String>> truncations) {
        List<ReplayMark> checkpoints = new ArrayList<>();
        Map<Integer, Map<Integer, Long>> sideOutputOffsets = new HashMap<>();
        for (Map.Entry<Integer, Generation.Recovery> entry : recoveries) {
            var checkpoint = entry.getValue().checkpoint();
            checkpoints.add(
                    new ReplayMark(entry.getKey(), checkpoint.position().timeNanos(), checkpoint.replayPoints()));
            sideOutputOffsets.put(entry.getKey(), entry.getValue().sideOutputOffsets());
        }
        return new AuditSnapshot(catalog, checkpoints, sideOutputOffsets, truncations);
    }

    private static Catalog copyAdvances(Catalog source, Catalog target) {
        return target.apply(source.streams().values().stream()
                .<CatalogChange>map(stream ->
                        new CatalogChange.AdvanceWatermarks(stream.table().name(), stream.advances()))
                .toList());
    }
}
