package io.bullpen.reference.verification;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.reference.source.SourceSnapshot;
import io.bullpen.reference.store.RecordStore;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Extends the snapshot of a verification while a feed runs. A statement that changes what has already been compared supersedes the
 * verification, which must then begin again. Any thread may call it.
 */
final class FeedFollower {
    private final RecordStore store;
    private final LiveFeed feed;
    private final Set<String> sourceTopics;
    private Map<String, List<OffsetRange>> listedRanges;
    private long growthNanos = System.nanoTime();
    private boolean ended;
    private volatile boolean superseded;
    private long recordsPerSecond;

    FeedFollower(RecordStore store, LiveFeed feed, Set<String> sourceTopics) {
        this.store = store;
        this.feed = feed;
        this.sourceTopics = sourceTopics;
        listedRanges = listSources();
    }

    /** Measures the feed over one interval after its first records. Returns false if it ends before that. */
    synchronized boolean tryMeasureRate() {
        for (int growthCount = 0; growthCount < 2 && !ended; ) {
            long startNanos = System.nanoTime();
            long addedCount = pollSources();
            recordsPerSecond = Math.ceilDiv(TimeUnit.SECONDS.toNanos(addedCount), System.nanoTime() - startNanos + 1);
            growthCount += addedCount > 0 ? 1 : 0;
        }
        return !ended;
    }

    synchronized long getRecordsPerSecond() {
        return recordsPerSecond;
    }

    boolean isSuperseded() {
        return superseded;
    }

    /** Returns the input that includes {@code source}, or nothing once a scan of {@code source} has read all of it. */
    synchronized Optional<SourceSnapshot> extendSource(VerificationContext context, SourceSnapshot source) {
        if (!superseded && !ended && computeLatest(context, source).equals(source)) {
            refreshSnapshot(context);
        }
        if (superseded) {
            return Optional.empty();
        }
        SourceSnapshot latest = computeLatest(context, source);
        superseded = !latest.hasSameDecisions(
                source, context.getRanges(source.table().topic()));
        return superseded || (ended && latest.equals(source)) ? Optional.empty() : Optional.of(latest);
    }

    private static SourceSnapshot computeLatest(VerificationContext context, SourceSnapshot source) {
        return source.extendTo(
                context.catalog().getStream(source.table().name()),
                context.getRanges(source.table().topic()));
    }

    /** Until the end, the sources trail the catalog by one poll. Outputs are listed before sources, and those before the catalog. */
    private void refreshSnapshot(VerificationContext context) {
        Map<String, List<OffsetRange>> previousRanges = listedRanges;
        var _ = pollSources();
        context.options()
                .parallelism()
                .forEach(
                        context.rangesByTopic().keySet().stream()
                                .filter(topic -> !sourceTopics.contains(topic))
                                .toList(),
                        topic -> context.rangesByTopic().put(topic, store.listOffsets(topic)));
        context.rangesByTopic().putAll(ended ? listSources() : previousRanges);
        Catalog latest = context.catalogReader().get();
        superseded = !describeDefinitions(latest).equals(describeDefinitions(context.catalog()));
        if (!superseded) {
            context.snapshotCatalog().set(latest);
        }
    }

    /** Returns the number of added offsets. */
    private long pollSources() {
        ended = !feed.awaitRecords(Duration.ofNanos(System.nanoTime() - growthNanos));
        long previousCount = countOffsets(listedRanges);
        listedRanges = listSources();
        long addedCount = countOffsets(listedRanges) - previousCount;
        growthNanos = addedCount > 0 ? System.nanoTime() : growthNanos;
        return addedCount;
    }

    private Map<String, List<OffsetRange>> listSources() {
        return sourceTopics.stream().collect(Collectors.toMap(topic -> topic, store::listOffsets));
    }

    private static long countOffsets(Map<String, List<OffsetRange>> rangesByTopic) {
        return rangesByTopic.values().stream()
                .flatMap(Collection::stream)
                .mapToLong(OffsetRange::end)
                .sum();
    }

    /** Returns all that a scan reads from the catalog only at its start. The plan of a query's execution is no part of that. */
    private static List<Object> describeDefinitions(Catalog catalog) {
        return List.of(
                catalog.queries().values().stream()
                        .map(FeedFollower::describeQuery)
                        .toList(),
                catalog.streams().values().stream()
                        .map(stream -> List.of(stream.table(), stream.topicId(), stream.partitionCount()))
                        .toList(),
                catalog.references(),
                catalog.gaps(),
                catalog.failures());
    }

    private static List<Object> describeQuery(QueryEntry entry) {
        return List.of(entry.query().id(), entry.query().startNanos(), entry.outputStartNanos(), entry.endNanos());
    }
}
