package io.bullpen.lifecycle.source;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.RecentOffsets;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.TopicDescription;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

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
    /** The end of the retention is rounded up to this fraction of it, so that the time in an error is still accepted afterwards. */
    private static final int STEPS_PER_RETENTION = 100;

    private static final long NO_RETENTION = -1;

    /**
     * Event times above the expired rows, or {@code Long.MIN_VALUE} if there are none.
     *
     * @param estimatedNanos holds unless many of the first retained rows are late
     */
    public record Bounds(long provenNanos, long estimatedNanos) {
        public static final Bounds NONE = new Bounds(Long.MIN_VALUE, Long.MIN_VALUE);

        public Bounds max(Bounds other) {
            return new Bounds(Math.max(provenNanos, other.provenNanos), Math.max(estimatedNanos, other.estimatedNanos));
        }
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
        var first = new FirstRecords(log, executor, stream);
        return first.scanRanges(ranges)
                .thenCombine(log.describeTopic(stream.table().topic()), (_, topic) -> {
                    long retentionMillis = topic.filter(found -> found.retentionBytes() < 0)
                            .map(TopicDescription::retentionMillis)
                            .orElse(NO_RETENTION);
                    return unproven.stream()
                            .map(point -> computeBounds(point, marks, first, retentionMillis))
                            .reduce(Bounds.NONE, Bounds::max);
                });
    }

    private Bounds computeBounds(SourcePoint point, List<ReplayMark> marks, FirstRecords first, long retentionMillis) {
        int partition = point.partition();
        Long skewNanos = stream.table().maxFutureSkewNanos();
        long markedNanos = findMarkedNanos(point, marks);
        long arrivalNanos = Math.min(findSampleNanos(point), nowNanos) + 1;
        long rowNanos = first.estimateLostEndNanos(partition);
        long retentionNanos =
                skewNanos == null || point.offset() > retained.get(partition).start()
                        ? Long.MAX_VALUE
                        : addSaturated(computeRetentionEndNanos(retentionMillis), skewNanos + 1);
        long estimatedNanos = point.watermarkNanos() == Long.MIN_VALUE
                ? rowNanos
                : Math.max(
                        rowNanos,
                        addSaturated(point.watermarkNanos(), stream.table().latenessNanos() + 1));
        if (!first.hasRow(partition) && (markedNanos == Long.MAX_VALUE || point.watermarkNanos() == Long.MIN_VALUE)) {
            // One sparse partition must not exclude the windows that all others retain.
            boolean isTopicEmpty = retained.stream().allMatch(range -> range.start() == range.end());
            estimatedNanos =
                    Math.max(estimatedNanos, isTopicEmpty ? arrivalNanos : Math.min(arrivalNanos, retentionNanos));
        }
        // Nothing limits the lead of the rows without a skew, so the clock and the first row must both have passed
        // them.
        long provenNanos = Math.min(
                markedNanos,
                skewNanos == null
                        ? Math.max(arrivalNanos, estimatedNanos)
                        : addSaturated(Math.min(arrivalNanos, first.getAppendNanos(partition)), skewNanos));
        // Kafka removes whole segments, so where retention.ms has removed the records, older ones remain.
        if (first.getMinTimestampMillis() <= TimeUnit.NANOSECONDS.toMillis(nowNanos) - retentionMillis) {
            provenNanos = Math.min(provenNanos, Math.max(retentionNanos, rowNanos));
            estimatedNanos = Math.min(estimatedNanos, retentionNanos);
        }
        return new Bounds(provenNanos, Math.min(provenNanos, estimatedNanos));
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

    /** Returns a time above the Kafka timestamps of the records that {@code retention.ms} has removed, or {@code Long.MAX_VALUE}. */
    private long computeRetentionEndNanos(long retentionMillis) {
        if (retentionMillis < 0) {
            return Long.MAX_VALUE;
        }
        long stepMillis = Math.max(1, retentionMillis / STEPS_PER_RETENTION);
        long endMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos) - retentionMillis;
        return TimeUnit.MILLISECONDS.toNanos(Math.ceilDiv(endMillis, stepMillis) * stepMillis);
    }
}
