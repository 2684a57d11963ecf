package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.TopicDescription;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Records partitions that are added to a source topic. Readers themselves notice a topic that is deleted. */
final class TopicMonitor {
    private static final int POLL_MILLIS = 2000;

    private final ClusterControl control;
    private final LogService log;
    private final Scope term;

    TopicMonitor(ClusterControl control, LogService log, Scope term) {
        this.control = control;
        this.log = log;
        this.term = term;
    }

    void start() {
        term.repeatWithDelay(
                POLL_MILLIS,
                () -> Futures.collectAll(control.getCatalog().streams().values().stream()
                        .map(this::checkStream)
                        .toList()));
    }

    private CompletableFuture<Catalog> checkStream(StreamEntry stream) {
        String table = stream.table().name();
        return log.describeTopic(stream.table().topic())
                .thenCompose(description -> description
                        .filter(topic -> hasGrown(stream, topic))
                        .map(topic -> control.updateCatalog(
                                new ClusterControl.Hold.Steps(
                                        dataflow -> dataflow.table().equals(table)),
                                (catalog, cutNanos) -> CompletableFuture.completedFuture(
                                        addPartitions(catalog, table, topic, cutNanos))))
                        .orElseGet(() -> CompletableFuture.completedFuture(control.getCatalog())));
    }

    private static boolean hasGrown(StreamEntry stream, TopicDescription topic) {
        return topic.id().equals(stream.topicId()) && topic.partitionCount() > stream.partitionCount();
    }

    /** The new partitions join at the cut, so their older records are late. The readers are divided anew. */
    private static List<CatalogChange> addPartitions(
            Catalog catalog, String table, TopicDescription topic, long cutNanos) {
        StreamEntry stream = catalog.streams().get(table);
        if (stream == null || !hasGrown(stream, topic)) {
            return List.of();
        }
        List<SourcePoint> watermarks = IntStream.range(stream.partitionCount(), topic.partitionCount())
                .mapToObj(partition -> new SourcePoint(partition, 0, cutNanos))
                .toList();
        List<CatalogChange> changes = new ArrayList<>();
        changes.add(stream.withPartitionCount(topic.partitionCount()));
        changes.add(new CatalogChange.AdvanceWatermarks(table, watermarks));
        catalog.dataflows().values().stream()
                .filter(dataflow -> dataflow.table().equals(table) && dataflow.generation() != null)
                .forEach(dataflow -> changes.add(dataflow.withGeneration(dataflow.proposeGeneration())));
        return changes;
    }
}
