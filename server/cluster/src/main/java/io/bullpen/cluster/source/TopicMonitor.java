package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.PartitionAddition;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Records partitions that are added to a source topic, and its end offsets after an upgrade that changes its input rules. Readers
 * themselves notice a topic that is deleted.
 */
public record TopicMonitor(ClusterControl control, LogService log, Scope term) {
    private static final int POLL_MILLIS = 2000;

    public void start() {
        term.repeatForEach(
                () -> log.getPollDelayMillis(POLL_MILLIS),
                () -> control.getCatalog().streams().values().stream()
                        .map(StreamEntry::table)
                        .toList(),
                table -> checkStream(control.getCatalog().getStream(table.name())));
    }

    private CompletableFuture<Catalog> checkStream(StreamEntry stream) {
        String table = stream.table().name();
        return log.describeTopic(stream.table().topic()).thenCompose(description -> {
            TopicDescription topic = description.orElse(null);
            if (topic != null && hasGrown(stream, topic)) {
                return control.recordAtCut(
                        dataflow -> dataflow.readsStream(table),
                        (catalog, cutNanos) -> addPartitions(catalog, table, topic, cutNanos));
            }
            return topic != null && lacksLegacyEnd(stream)
                    ? recordLegacyEnd(stream.table())
                    : CompletableFuture.completedFuture(control.getCatalog());
        });
    }

    /** The offsets are listed while the readers are held, so every record that they have classified lies below them. */
    private CompletableFuture<Catalog> recordLegacyEnd(StreamTable table) {
        return control.updateCatalog(
                new ClusterControl.Hold.Readers(table.name()),
                (catalog, _) -> log.listOffsets(table.topic()).thenApply(offsets -> {
                    List<Long> endOffsets =
                            offsets.stream().map(OffsetRange::end).toList();
                    SchemaHistory end = table.hasWriterSchema()
                            ? SchemaHistory.EMPTY.withLenientEnd(endOffsets)
                            : SchemaHistory.ofLegacyEnd(endOffsets);
                    return lacksLegacyEnd(catalog.streams().get(table.name()))
                            ? List.of(new CatalogChange.AddSchemaHistory(table.name(), end))
                            : List.of();
                }));
    }

    /** Release 0.1.0 had no writer schemas, so a table needs at most one of the two ends. */
    private static boolean lacksLegacyEnd(@Nullable StreamEntry stream) {
        return stream != null
                && (stream.table().hasWriterSchema()
                        ? stream.schemaHistory().isLenient()
                        : stream.schemaHistory().legacyEndOffsets() == null);
    }

    private static boolean hasGrown(StreamEntry stream, TopicDescription topic) {
        return topic.id().equals(stream.topicId()) && topic.partitionCount() > stream.partitionCount();
    }

    private static List<CatalogChange> addPartitions(
            Catalog catalog, String table, TopicDescription topic, long cutNanos) {
        StreamEntry stream = catalog.streams().get(table);
        return stream != null && hasGrown(stream, topic)
                ? PartitionAddition.listChanges(catalog, table, topic.partitionCount(), cutNanos)
                : List.of();
    }
}
