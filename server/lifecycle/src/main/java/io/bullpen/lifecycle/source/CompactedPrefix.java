package io.bullpen.lifecycle.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Moves the start points of a new query past offsets that compaction has removed before its start time, as if retention had removed
 * them. A record whose log timestamp is {@code 'max-future-skew'} before the start must follow them.
 * Any other compacted offset fails the query.
 */
public record CompactedPrefix(LogService log, Executor executor, Catalog catalog, StreamEntry stream, long nowNanos) {
    /** Compaction works from the oldest segment on, so a topic that shows none in its first bytes is not searched. */
    private static final int PROBE_BYTES = 1 << 20;

    private static final int MIN_PARTITION_PROBE_BYTES = 16 << 10;

    /** Returns {@code points}, which are by partition, with the compacted offsets before {@code startNanos} skipped. */
    public CompletableFuture<List<SourcePoint>> skipPrefix(
            List<SourcePoint> points, List<OffsetRange> retained, long startNanos) {
        Long skewNanos = stream.table().maxFutureSkewNanos();
        if (skewNanos == null || startNanos <= skewNanos || points.size() != stream.partitionCount()) {
            return CompletableFuture.completedFuture(points);
        }
        return new TimestampIndex(log, executor, stream)
                .findOffsets(Collections.nCopies(points.size(), TimeUnit.NANOSECONDS.toMillis(startNanos - skewNanos)))
                .thenCompose(firstOffsets -> {
                    List<OffsetRange> prefixes = listRanges(
                            points,
                            index -> Math.min(
                                    firstOffsets.get(index), retained.get(index).end()));
                    return probeForGap(prefixes)
                            .thenCompose(hasGap -> hasGap
                                    ? skipGaps(points, prefixes, startNanos)
                                    : CompletableFuture.completedFuture(points));
                });
    }

    private CompletableFuture<Boolean> probeForGap(List<OffsetRange> prefixes) {
        List<PartitionFetch> probes = IntStream.range(0, prefixes.size())
                .filter(index ->
                        prefixes.get(index).start() < prefixes.get(index).end())
                .mapToObj(index -> new PartitionFetch(
                                new LogPartition(stream.table().topic(), index),
                                stream.topicId(),
                                prefixes.get(index).start(),
                                Math.max(MIN_PARTITION_PROBE_BYTES, PROBE_BYTES / prefixes.size()))
                        .withUncommitted())
                .toList();
        if (probes.isEmpty() || log.isFetchQuotaExceeded()) {
            return CompletableFuture.completedFuture(false);
        }
        LogReader reader = log.openReader();
        return reader.fetch(probes, 0)
                .thenApply(results -> IntStream.range(0, probes.size())
                        .anyMatch(index -> results.get(index)
                                .findGapEnd(probes.get(index).offset())
                                .isPresent()))
                .whenComplete((_, _) -> reader.close());
    }

    private CompletableFuture<List<SourcePoint>> skipGaps(
            List<SourcePoint> points, List<OffsetRange> prefixes, long startNanos) {
        return new SourceLoss(log, executor, stream)
                .findCompleteStarts(prefixes)
                .thenCompose(starts -> {
                    List<OffsetRange> skipped = listRanges(
                            points,
                            index -> starts.get(index) < prefixes.get(index).end() ? starts.get(index) : 0);
                    TailScan scan = new TailScan(log, executor, stream.table());
                    return scan.scanWatermarks(catalog, nowNanos, skipped)
                            .thenCompose(_ -> scan.completeWatermarks(catalog, nowNanos, skipped))
                            .thenApply(_ -> points.stream()
                                    .map(point -> movePoint(point, scan.getPartition(point.partition()), startNanos))
                                    .toList());
                });
    }

    private static SourcePoint movePoint(SourcePoint point, PartitionTail skipped, long startNanos) {
        SourcePoint moved = skipped.findStartPoint(startNanos);
        return new SourcePoint(
                point.partition(), moved.offset(), Math.max(point.watermarkNanos(), moved.watermarkNanos()));
    }

    private static List<OffsetRange> listRanges(List<SourcePoint> starts, IntToLongFunction endOffset) {
        return starts.stream()
                .map(point -> new OffsetRange(
                        point.offset(), Math.max(point.offset(), endOffset.applyAsLong(point.partition()))))
                .toList();
    }
}
