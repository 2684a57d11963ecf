package io.bullpen.session.read;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;

/**
 * The segments that workers read ahead of one {@link PreviewSource}. A partition's later segments start before the watermark at their
 * first offset is known, so each result is checked against it, and is computed again if other records would have been late.
 */
final class SegmentSchedule {
    private static final int MIN_SEGMENT_RECORDS = 2048;
    private static final int MAX_SEGMENT_RECORDS = 1 << 20;
    private static final int MAX_PENDING_COUNT = 32;

    private static final double TARGET_FILL = 0.8;
    private static final int MAX_GROWTH = 4;

    private final ClusterControl control;
    private final List<OffsetRange> ranges;
    private final BiFunction<SourcePoint, OffsetRange, RangeSegment> segmentFactory;

    private final int maxPendingCount;
    private final List<Deque<PendingSegment>> segmentsByPartition;

    /** The offset of each partition at which a worker has made no progress. */
    private final long[] stalledOffsets;

    private final Semaphore replySignal = new Semaphore(0);
    private long segmentRecords = 8 * MIN_SEGMENT_RECORDS;

    /** The consecutive requests without a reply. After two rounds of those, the coordinator reads the remaining records. */
    private int failureCount;

    private record PendingSegment(
            OffsetRange offsets, boolean speculative, CompletableFuture<Optional<byte[]>> reply) {}

    /** {@code segmentFactory} takes the last known watermark of a partition, and the offsets to read. */
    SegmentSchedule(
            ClusterControl control,
            List<OffsetRange> ranges,
            BiFunction<SourcePoint, OffsetRange, RangeSegment> segmentFactory) {
        this.control = control;
        this.ranges = ranges;

        this.segmentFactory = segmentFactory;
        int threadCount = control.getStatus().workers().stream()
                .filter(worker -> worker.state() == ClusterStatus.State.ACTIVE)
                .mapToInt(ClusterStatus.WorkerStatus::threadCount)
                .sum();
        maxPendingCount = Math.min(MAX_PENDING_COUNT, (SegmentScanner.SCANS_PER_THREAD + 1) * threadCount);
        segmentsByPartition = ranges.stream()
                .<Deque<PendingSegment>>map(_ -> new ArrayDeque<>())
                .toList();
        stalledOffsets = new long[ranges.size()];
        Arrays.fill(stalledOffsets, -1);
    }

    /** Returns true if the coordinator must read the records at {@code point} itself. */
    boolean needsLocalRead(SourcePoint point) {
        return failureCount >= 2 * maxPendingCount
                || stalledOffsets[point.partition()] == point.offset()
                || (segmentsByPartition.get(point.partition()).isEmpty()
                        && ranges.get(point.partition()).end() - point.offset() < MIN_SEGMENT_RECORDS);
    }

    /**
     * Waits for a reply, and returns the valid results that start at one of the {@code selected} points.
     *
     * @param points where each partition continues, which is at the end of its range once it is finished
     */
    List<RangeSegment.Result> takeResults(List<SourcePoint> points, List<SourcePoint> selected)
            throws InterruptedException {
        points.forEach(this::alignSegments);
        SourcePoint slowest = Collections.min(selected, Comparator.comparingLong(SourcePoint::watermarkNanos));
        if (segmentsByPartition.get(slowest.partition()).isEmpty()) {
            appendSegment(slowest);
        }
        fillSchedule(points);
        replySignal.drainPermits();
        while (selected.stream().noneMatch(this::hasReply)) {
            replySignal.acquire();
        }
        return selected.stream()
                .filter(this::hasReply)
                .flatMap(point -> takeResult(point).stream())
                .toList();
    }

    /** Makes the first segment of a partition start at {@code point}. */
    private void alignSegments(SourcePoint point) {
        Deque<PendingSegment> segments = segmentsByPartition.get(point.partition());
        segments.removeIf(segment -> segment.offsets().start() < point.offset());
        if (!segments.isEmpty() && segments.getFirst().offsets().start() > point.offset() && !needsLocalRead(point)) {
            segments.addFirst(sendSegment(
                    point,
                    new OffsetRange(
                            point.offset(), segments.getFirst().offsets().start())));
        }
    }

    private void fillSchedule(List<SourcePoint> points) {
        Comparator<SourcePoint> urgency = Comparator.<SourcePoint>comparingInt(
                        point -> segmentsByPartition.get(point.partition()).size())
                .thenComparingLong(SourcePoint::watermarkNanos);
        for (int count = segmentsByPartition.stream().mapToInt(Deque::size).sum(); count < maxPendingCount; count++) {
            points.stream()
                    .filter(point -> findNextOffset(point)
                                    < ranges.get(point.partition()).end()
                            && !needsLocalRead(point))
                    .min(urgency)
                    .ifPresent(this::appendSegment);
        }
    }

    private long findNextOffset(SourcePoint point) {
        PendingSegment last = segmentsByPartition.get(point.partition()).peekLast();
        return last == null ? point.offset() : last.offsets().end();
    }

    private void appendSegment(SourcePoint known) {
        long start = findNextOffset(known);
        segmentsByPartition
                .get(known.partition())
                .add(sendSegment(
                        known,
                        new OffsetRange(
                                start,
                                Math.min(
                                        start + segmentRecords,
                                        ranges.get(known.partition()).end()))));
    }

    private PendingSegment sendSegment(SourcePoint known, OffsetRange offsets) {
        CompletableFuture<Optional<byte[]>> reply = control.scanOnWorker(
                        segmentFactory.apply(known, offsets).encodeSegment())
                .exceptionally(_ -> Optional.empty());
        var _ = reply.thenRun(replySignal::release);
        return new PendingSegment(offsets, known.offset() < offsets.start(), reply);
    }

    private boolean hasReply(SourcePoint point) {
        PendingSegment first = segmentsByPartition.get(point.partition()).peekFirst();
        return first != null && first.reply().isDone();
    }

    private Optional<RangeSegment.Result> takeResult(SourcePoint point) {
        PendingSegment segment = segmentsByPartition.get(point.partition()).removeFirst();
        Optional<RangeSegment.Result> reply = segment.reply().join().map(RangeSegment.Result::decodeResult);
        failureCount = reply.isEmpty() ? failureCount + 1 : 0;
        Optional<RangeSegment.Result> valid = reply.filter(
                result -> result.end().offset() > point.offset() && result.isValidFor(point.watermarkNanos()));
        if (valid.isEmpty() && !segment.speculative()) {
            stalledOffsets[point.partition()] = point.offset();
        }
        valid.ifPresent(result -> adaptSize(result.end().offset() - point.offset(), result.fill()));
        return valid;
    }

    /** A segment that fills its output leaves a remainder that starts late, so the next ones are shorter. */
    private void adaptSize(long recordCount, double fill) {
        if (fill >= 1) {
            segmentRecords = Math.max(MIN_SEGMENT_RECORDS, (long) (recordCount / fill / 2));
        } else if (fill < TARGET_FILL) {
            segmentRecords = Math.clamp(
                    (long) (recordCount * Math.min(MAX_GROWTH, TARGET_FILL / fill)),
                    segmentRecords,
                    MAX_SEGMENT_RECORDS);
        }
    }
}
