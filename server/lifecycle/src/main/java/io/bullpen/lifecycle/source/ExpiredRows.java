package io.bullpen.lifecycle.source;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.RecentOffsets;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.TopicDescription;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Bounds the event times of the rows that a new query cannot read. The retained rows prove nothing about them, because any number
 * of those can be late. A proof is a mark after the expired records, or a time by which they had arrived: no accepted row is more than
 * {@code 'max-future-skew'} ahead of that.
 *
 * @param retained the offsets of the stream's topic, which were listed before {@code nowNanos}
 */
public record ExpiredRows(
        LogService log,
        Executor executor,
        StreamEntry stream,
        List<OffsetRange> retained,
        RecentOffsets recentOffsets,
        long nowNanos) {
    private static final int FIRST_SCAN_OFFSET_COUNT = 100;
    private static final int MAX_SCAN_OFFSET_COUNT = 100_000;

    /** The end of the retention is rounded up to this fraction of it, so that the time in an error is still accepted afterwards. */
    private static final int STEPS_PER_RETENTION = 100;

    /**
     * Event times above the expired rows, or {@code Long.MIN_VALUE} if there are none.
     *
     * @param estimatedNanos holds unless the first retained row of a partition is late, or a partition has none
     */
    public record Bounds(long provenNanos, long estimatedNanos) {
        public static final Bounds NONE = new Bounds(Long.MIN_VALUE, Long.MIN_VALUE);

        public Bounds max(Bounds other) {
            return new Bounds(Math.max(provenNanos, other.provenNanos), Math.max(estimatedNanos, other.estimatedNanos));
        }
    }

    /** What the first readable records of the partitions show. */
    private static final class FirstRecords {
        final Map<Integer, Long> rowNanosByPartition = new HashMap<>();
        final Map<Integer, Long> appendNanosByPartition = new HashMap<>();
        long minTimestampMillis = Long.MAX_VALUE;
    }

    /**
     * Returns {@code marks} with times from which no row precedes their points, expired rows included. A dataflow that began at
     * {@code 'earliest'} has not seen those, and before format 4 left no {@link StreamEntry#completeNanos}.
     */
    public static List<ReplayMark> correctMarks(StreamEntry stream, List<ReplayMark> marks) {
        List<ReplayMark> corrected = new ArrayList<>();
        for (ReplayMark mark : marks) {
            List<SourcePoint> unproven = mark.points().stream()
                    .filter(point -> stream.completeNanos() == Long.MIN_VALUE
                            && point.offset() > 0
                            && (mark.timeNanos() == Long.MIN_VALUE || point.watermarkNanos() == Long.MIN_VALUE))
                    .toList();
            List<SourcePoint> proven = new ArrayList<>(mark.points());
            proven.removeAll(unproven);
            corrected.add(
                    new ReplayMark(mark.dataflowId(), Math.max(mark.timeNanos(), stream.completeNanos()), proven));
            corrected.add(new ReplayMark(mark.dataflowId(), Long.MAX_VALUE, unproven));
        }
        return corrected;
    }

    /**
     * Bounds the rows before {@code points}, in the partitions for which no mark proves that they precede {@code startNanos}.
     *
     * @param marks the result of {@link #correctMarks}
     */
    public CompletableFuture<Bounds> findBounds(long startNanos, List<SourcePoint> points, List<ReplayMark> marks) {
        List<SourcePoint> unproven = points.stream()
                .filter(point -> point.offset() > 0 && findMarkedNanos(point, marks) > startNanos)
                .toList();
        if (unproven.isEmpty()) {
            return CompletableFuture.completedFuture(Bounds.NONE);
        }
        // Later statements use this sample, so the time that this one names does not move with the clock.
        if (unproven.stream().anyMatch(point -> findSampleNanos(point) == Long.MAX_VALUE)) {
            recentOffsets.addSample(stream, nowNanos, retained);
        }
        List<OffsetRange> ranges = new ArrayList<>(Collections.nCopies(retained.size(), new OffsetRange(0, 0)));
        for (SourcePoint point : unproven) {
            long endOffset =
                    Math.max(point.offset(), retained.get(point.partition()).end());
            ranges.set(point.partition(), new OffsetRange(point.offset(), endOffset));
        }
        var first = new FirstRecords();
        return scanFirstRecords(ranges, FIRST_SCAN_OFFSET_COUNT, first)
                .thenCombine(
                        log.describeTopic(stream.table().topic()),
                        (_, topic) -> topic.map(found -> findRetentionEndNanos(found, first))
                                .orElse(Long.MAX_VALUE))
                .thenApply(retentionEndNanos -> unproven.stream()
                        .map(point -> computeBounds(point, marks, first, retentionEndNanos))
                        .reduce(Bounds.NONE, Bounds::max));
    }

    private Bounds computeBounds(
            SourcePoint point, List<ReplayMark> marks, FirstRecords first, long retentionEndNanos) {
        long latenessNanos = stream.table().latenessNanos();
        Long firstRowNanos = first.rowNanosByPartition.get(point.partition());
        long rowNanos = firstRowNanos == null ? Long.MIN_VALUE : addSaturated(firstRowNanos, latenessNanos + 1);
        long watermarkNanos = point.watermarkNanos() == Long.MIN_VALUE
                ? Long.MIN_VALUE
                : addSaturated(point.watermarkNanos(), latenessNanos + 1);
        long arrivalNanos = Math.min(findSampleNanos(point), nowNanos);
        Long skewNanos = stream.table().maxFutureSkewNanos();
        long markedNanos = findMarkedNanos(point, marks);
        if (skewNanos == null) {
            // Nothing limits the lead of such a table's rows, so the clock and the first row must both have passed
            // them.
            long estimatedNanos = Math.min(markedNanos, Math.max(rowNanos, watermarkNanos));
            return new Bounds(Math.min(markedNanos, Math.max(arrivalNanos + 1, estimatedNanos)), estimatedNanos);
        }
        arrivalNanos = Math.min(arrivalNanos, first.appendNanosByPartition.getOrDefault(point.partition(), nowNanos));
        long provenNanos = Math.min(markedNanos, addSaturated(arrivalNanos, skewNanos + 1));
        long retentionNanos = point.offset() > retained.get(point.partition()).start()
                ? Long.MAX_VALUE
                : addSaturated(retentionEndNanos, skewNanos + 1);
        long estimatedNanos = firstRowNanos == null && retentionNanos < Long.MAX_VALUE
                ? retentionNanos
                : Math.min(retentionNanos, Math.max(rowNanos, watermarkNanos));
        return new Bounds(
                Math.min(provenNanos, Math.max(retentionNanos, rowNanos)), Math.min(provenNanos, estimatedNanos));
    }

    private static long findMarkedNanos(SourcePoint point, List<ReplayMark> marks) {
        return marks.stream()
                .filter(mark -> mark.getOffset(point.partition()) >= point.offset())
                .mapToLong(ReplayMark::timeNanos)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    private long findSampleNanos(SourcePoint point) {
        return recentOffsets.findArrivalNanos(stream, point.partition(), point.offset());
    }

    /**
     * Returns a time above the Kafka timestamps of the records that {@code retention.ms} has removed, or {@code
     * Long.MAX_VALUE} if something else may have. Kafka removes whole segments, so under that setting older records remain.
     */
    private long findRetentionEndNanos(TopicDescription topic, FirstRecords first) {
        long endMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos) - topic.retentionMillis();
        if (topic.retentionMillis() < 0 || topic.retentionBytes() >= 0 || first.minTimestampMillis > endMillis) {
            return Long.MAX_VALUE;
        }
        long stepMillis = Math.max(1, topic.retentionMillis() / STEPS_PER_RETENTION);
        return TimeUnit.MILLISECONDS.toNanos(Math.ceilDiv(endMillis, stepMillis) * stepMillis);
    }

    /** Scans ten times as many offsets of a partition in which it finds no row. */
    private CompletableFuture<Void> scanFirstRecords(List<OffsetRange> ranges, int offsetCount, FirstRecords first) {
        if (offsetCount > MAX_SCAN_OFFSET_COUNT || ranges.stream().allMatch(range -> range.start() == range.end())) {
            return CompletableFuture.allOf();
        }
        TopicScanner.Visitor visitor = (partition, record, kind, classifier) -> {
            if (record.hasLogAppendTime()) {
                first.appendNanosByPartition.putIfAbsent(
                        partition, TimeUnit.MILLISECONDS.toNanos(record.getTimestampMillis() + 1));
            }
            if (kind == RecordClassifier.Kind.ROW && !first.rowNanosByPartition.containsKey(partition)) {
                first.rowNanosByPartition.put(partition, classifier.getTimeNanos());
                if (record.hasTimestamp()) {
                    first.minTimestampMillis = Math.min(first.minTimestampMillis, record.getTimestampMillis());
                }
            }
        };
        List<OffsetRange> scanned = ranges.stream()
                .map(range -> new OffsetRange(range.start(), Math.min(range.end(), range.start() + offsetCount)))
                .toList();
        return TopicScanner.scanRanges(log, executor, stream, scanned, visitor).thenCompose(_ -> {
            List<OffsetRange> remaining = IntStream.range(0, ranges.size())
                    .mapToObj(partition -> first.rowNanosByPartition.containsKey(partition)
                            ? new OffsetRange(0, 0)
                            : new OffsetRange(
                                    scanned.get(partition).end(),
                                    ranges.get(partition).end()))
                    .toList();
            return scanFirstRecords(remaining, 10 * offsetCount, first);
        });
    }
}
