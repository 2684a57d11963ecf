package io.bullpen.dataflow.task;

import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.ReadPosition;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** The read offset and the watermark of one source partition. */
final class SourcePartition {
    private final int index;
    private final Queue<SourcePoint> pendingAdvances =
            new PriorityQueue<>(Comparator.comparingLong(SourcePoint::offset));
    /** The fetches that may hold unreleased rows, oldest first. */
    private final Deque<Segment> segments = new ArrayDeque<>();

    private long nextAdvanceOffset = Long.MAX_VALUE;
    private long nextOffset;
    private int lastLeaderEpoch = ReadPosition.UNKNOWN_EPOCH;
    private long endOffset;
    private long watermarkNanos;
    private RecordCounts counts;
    private long reportedWatermarkNanos;
    private long advancedMillis;

    private record Segment(SourcePoint start, long maxTimeNanos) {}

    SourcePartition(SourcePoint start, long nowMillis) {
        index = start.partition();
        nextOffset = start.offset();
        endOffset = start.offset();
        watermarkNanos = start.watermarkNanos();
        counts = start.counts();
        reportedWatermarkNanos = watermarkNanos;
        advancedMillis = nowMillis;
    }

    int getIndex() {
        return index;
    }

    long getWatermarkNanos() {
        return watermarkNanos;
    }

    /** Returns the next offset to read, with the watermark and the counts before it. */
    SourcePoint getPoint() {
        return new SourcePoint(index, nextOffset, watermarkNanos, counts);
    }

    ReadPosition getReadPosition() {
        return new ReadPosition(nextOffset, lastLeaderEpoch);
    }

    void addCounts(RecordCounts fetchedCounts) {
        counts = counts.plus(fetchedCounts);
    }

    void raiseWatermark(long newWatermarkNanos) {
        watermarkNanos = Math.max(watermarkNanos, newWatermarkNanos);
    }

    /** Takes the recorded advances of all partitions. Applying one again has no effect. */
    void setAdvances(List<SourcePoint> advances) {
        pendingAdvances.clear();
        advances.stream().filter(advance -> advance.partition() == index).forEach(pendingAdvances::add);
        updateNextAdvanceOffset();
        applyAdvances(nextOffset);
    }

    /** Applies the recorded advances that precede the record at {@code offset}. */
    void applyAdvances(long offset) {
        while (nextAdvanceOffset <= offset) {
            raiseWatermark(pendingAdvances.remove().watermarkNanos());
            updateNextAdvanceOffset();
        }
    }

    private void updateNextAdvanceOffset() {
        nextAdvanceOffset = pendingAdvances.isEmpty()
                ? Long.MAX_VALUE
                : pendingAdvances.element().offset();
    }

    /** Records a fetch that began at {@code start} and whose accepted rows have at most {@code maxTimeNanos}. */
    void finishFetch(SourcePoint start, long maxTimeNanos, FetchedRecords fetched) {
        if (maxTimeNanos
                > (segments.isEmpty() ? Long.MIN_VALUE : segments.getLast().maxTimeNanos())) {
            segments.addLast(new Segment(start, maxTimeNanos));
        }
        if (fetched.nextOffset() > nextOffset) {
            nextOffset = fetched.nextOffset();
            lastLeaderEpoch = fetched.lastLeaderEpoch();
        }
        endOffset = Math.max(nextOffset, fetched.endOffset());
        applyAdvances(nextOffset);
    }

    /** Returns a point no later than the first accepted row at or above {@code released}. */
    SourcePoint advanceReplayPoint(Position released) {
        while (!segments.isEmpty() && segments.getFirst().maxTimeNanos() < released.timeNanos()) {
            segments.removeFirst();
        }
        return segments.isEmpty() ? getPoint() : segments.getFirst().start();
    }

    TaskStatus.PartitionStatus sampleStatus(long nowMillis) {
        if (watermarkNanos > reportedWatermarkNanos) {
            reportedWatermarkNanos = watermarkNanos;
            advancedMillis = nowMillis;
        }
        return new TaskStatus.PartitionStatus(index, nextOffset, endOffset, watermarkNanos, nowMillis - advancedMillis);
    }
}
