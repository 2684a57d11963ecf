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
import java.util.function.Predicate;

/**
 * Records partitions that are added to a source topic, and its end offsets after an upgrade that changes its input rules. Readers
 * themselves notice a topic that is deleted.
 */
public record TopicMonitor(ClusterControl control, LogService log, Scope term) {
    private static final int POLL_MILLIS = 2000;

    /** The reader of partition 0 stops at an unknown partition, so a topic is checked this often while that one has a backlog. */
    private static final int STALLED_POLL_MILLIS = 250;

    public void start() {
        pollStreams(POLL_MILLIS, _ -> true);
        pollStreams(STALLED_POLL_MILLIS, this::hasStalledReader);
    }

    private void pollStreams(int periodMillis, Predicate<StreamTable> selector) {
        term.repeatForEach(
                () -> log.getPollDelayMillis(periodMillis),
                () -> control.getCatalog().streams().values().stream()
                        .map(StreamEntry::table)
                        .filter(selector)
                        .toList(),
                table -> checkStream(control.getCatalog().getStream(table.name())));
    }

    private boolean hasStalledReader(StreamTable table) {
        return control.getCatalog().listDataflows(table.name()).stream()
                .flatMap(dataflow -> control.getStatus().listPartitions(dataflow, table.name()).stream())
                .anyMatch(reader -> reader.partition() == 0
                        && reader.nextOffset() < reader.endOffset()
                        && reader.stalledMillis() > 0
                        && reader.stalledMillis() < POLL_MILLIS);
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
                    StreamEntry stream = catalog.streams().get(table.name());
                    return stream != null && lacksLegacyEnd(stream)
                            ? List.of(new CatalogChange.AddSchemaHistory(table.name(), createEnds(stream, endOffsets)))
                            : List.of();
                }));
    }

    private static boolean lacksLegacyEnd(StreamEntry stream) {
        return !createEnds(stream, List.of(0L)).equals(SchemaHistory.EMPTY);
    }

    /** Returns the ends that {@code stream} lacks. Release 0.1.0 had no writer schemas, so it needs at most one of the first two. */
    private static SchemaHistory createEnds(StreamEntry stream, List<Long> endOffsets) {
        SchemaHistory history = stream.schemaHistory();
        SchemaHistory ends = SchemaHistory.EMPTY;
        if (stream.table().hasWriterSchema() && history.isLenient()) {
            ends = ends.withLenientEnd(endOffsets);
        } else if (!stream.table().hasWriterSchema() && history.legacyEndOffsets() == null) {
            ends = SchemaHistory.ofLegacyEnd(endOffsets);
        }
        return history.timestampEndOffsets() == null ? ends.withTimestampEnd(endOffsets) : ends;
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
