package io.bullpen.lifecycle.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds where a new dataflow with {@code 'start' = 'latest'} begins. A bounded scan of the newest records gives the start
 * time. The log's timestamp index then shows whether an earlier record can matter, and if so the dataflow begins before it.
 */
public final class LatestStart {
    private final LogService log;
    private final Executor executor;
    private final StreamTable table;
    private final long nowNanos;
    private final Catalog catalog;
    private final List<OffsetRange> offsets;
    private final TailScan tail;
    private final TailScan earlier;

    /** The points after the expired records that still wait in a dataflow. */
    private List<SourcePoint> expiredEnds = List.of();

    /** {@code retained} are the offsets of the table's topic, which were listed before {@code nowNanos}. */
    public LatestStart(
            LogService log,
            Executor executor,
            Catalog current,
            StreamTable table,
            List<OffsetRange> retained,
            long nowNanos) {
        this.log = log;
        this.executor = executor;
        this.table = table;
        this.nowNanos = nowNanos;
        catalog = current;
        StreamEntry stream = catalog.getStream(table.name());
        List<OffsetRange> replayable = stream.listReplayableOffsets(retained);
        // The records of an added partition cannot be classified until the catalog has its first watermark.
        offsets = IntStream.range(0, retained.size())
                .mapToObj(index -> index < stream.partitionCount() ? replayable.get(index) : new OffsetRange(0, 0))
                .toList();
        tail = new TailScan(log, executor, table);
        earlier = new TailScan(log, executor, table);
    }

    /** Returns true if {@code latest} has a new arrival bound that can reject a record that the scans have accepted, or a new lead for one. */
    public boolean isOutdatedBy(Catalog latest) {
        StreamEntry known = catalog.getStream(table.name());
        StreamEntry changed = latest.getStream(table.name());
        return tail.hasUsedOtherLead(known, changed)
                || earlier.hasUsedOtherLead(known, changed)
                || changed.boundsByPartition().values().stream()
                        .flatMap(bounds -> bounds.streamBoundsAddedSince(known.getArrivalBounds(bounds.partition())))
                        .filter(bound -> bound.timeNanos() < nowNanos)
                        .anyMatch(bound -> tail.hasAcceptedBeyond(bound) || earlier.hasAcceptedBeyond(bound));
    }

    TailScan getTail() {
        return tail;
    }

    /** Returns {@link TailScan#computeLatestNanos}, or a later time that is also above the records in {@code prefix}. */
    public CompletableFuture<Long> scanLatestNanos(ArchivedPrefix prefix, ClusterStatus status) {
        StartPoints first = StartPoints.selectPoints(List.of(), offsets, Long.MIN_VALUE);
        return tail.scanWatermarks(catalog, nowNanos, offsets)
                .thenCompose(_ -> prefix.raiseWatermarks(
                        new StartPoints(
                                first.points().stream()
                                        .filter(point -> tail.getPartition(point.partition())
                                                .hasScannedFrom(point.offset()))
                                        .toList(),
                                first.complete(),
                                0),
                        offsets,
                        status))
                .thenApply(raised -> {
                    expiredEnds = raised.points().stream()
                            .filter(point -> point.watermarkNanos() != Long.MIN_VALUE)
                            .toList();
                    return expiredEnds.stream()
                            .mapToLong(point -> Math.min(nowNanos, point.watermarkNanos() + table.latenessNanos()) + 1)
                            .reduce(tail.computeLatestNanos(), Math::max);
                });
    }

    /** Returns points before every row at or after {@code startNanos}, which is at least {@link #scanLatestNanos}. */
    public CompletableFuture<List<SourcePoint>> findStartPoints(long startNanos, List<ReplayMark> marks) {
        return findScannedPoints(startNanos, marks)
                .thenApply(points -> points.stream()
                        .map(point -> raiseWatermark(point, marks))
                        .toList());
    }

    /** The scans lack the expired records, whose watermark holds for every later offset. */
    private SourcePoint raiseWatermark(SourcePoint point, List<ReplayMark> marks) {
        if (offsets.get(point.partition()).start() == 0) {
            return point;
        }
        long watermarkNanos = Stream.concat(
                        expiredEnds.stream(),
                        marks.stream().flatMap(mark -> mark.findPoint(point.partition()).stream()))
                .filter(known -> known.partition() == point.partition() && known.offset() <= point.offset())
                .mapToLong(SourcePoint::watermarkNanos)
                .reduce(point.watermarkNanos(), Math::max);
        return new SourcePoint(point.partition(), point.offset(), watermarkNanos, point.counts());
    }

    private CompletableFuture<List<SourcePoint>> findScannedPoints(long startNanos, List<ReplayMark> marks) {
        if (!mapPartitions(index -> tail.getPartition(index).hasScannedFrom(0)).contains(false)) {
            return CompletableFuture.completedFuture(
                    mapPartitions(index -> tail.getPartition(index).findStartPoint(startNanos)));
        }
        List<SourcePoint> marked =
                StartPoints.selectPoints(marks, offsets, startNanos).points();
        return new TimestampIndex(log, executor, catalog.getStream(table.name()))
                .findOffsets(mapPartitions(index -> tail.getPartition(index).computeMinRelevantMillis(startNanos)))
                .thenComposeAsync(firstOffsets -> findPointsAt(firstOffsets, marked, startNanos), executor);
    }

    /** Scans for the watermark at each of {@code firstOffsets} for which neither the tail nor a mark has a point. */
    private CompletableFuture<List<SourcePoint>> findPointsAt(
            List<Long> firstOffsets, List<SourcePoint> marked, long startNanos) {
        List<Optional<SourcePoint>> known =
                mapPartitions(index -> tail.getPartition(index).hasScannedFrom(firstOffsets.get(index))
                        ? Optional.of(tail.getPartition(index).findStartPoint(startNanos))
                        : Optional.of(marked.get(index)).filter(point -> point.offset() >= firstOffsets.get(index)));
        List<OffsetRange> earlierOffsets =
                mapPartitions(index -> known.get(index).isPresent()
                        ? new OffsetRange(0, 0)
                        : new OffsetRange(offsets.get(index).start(), firstOffsets.get(index)));
        // With a watermark that is too low, a late record would count as a row before the start, and be dropped
        // silently.
        return earlier.scanWatermarks(catalog, nowNanos, earlierOffsets)
                .thenCompose(_ -> earlier.completeWatermarks(catalog, nowNanos, earlierOffsets))
                .thenApply(_ -> mapPartitions(index -> known.get(index)
                        .orElseGet(() -> earlier.getPartition(index).isExact()
                                ? earlier.getPartition(index).findStartPoint(startNanos)
                                : marked.get(index))));
    }

    private <T> List<T> mapPartitions(IntFunction<T> function) {
        return IntStream.range(0, offsets.size()).mapToObj(function).toList();
    }
}
