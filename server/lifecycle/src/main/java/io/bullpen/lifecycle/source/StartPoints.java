package io.bullpen.lifecycle.source;

import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Where a query begins to read each partition.
 *
 * @param complete false if retention may have removed rows at or after the start time
 * @param skippedCount the retained offsets before the points, in partitions that are not complete
 */
public record StartPoints(List<SourcePoint> points, boolean complete, long skippedCount) {
    private record MarkedPoint(ReplayMark mark, SourcePoint point) {}

    /** Selects from {@code marks} the points for {@code startNanos} within the {@code retained} offsets. */
    public static StartPoints selectPoints(List<ReplayMark> marks, List<OffsetRange> retained, long startNanos) {
        List<SourcePoint> points = new ArrayList<>();
        boolean complete = true;
        long skippedCount = 0;
        for (int partition = 0; partition < retained.size(); partition++) {
            long firstOffset = retained.get(partition).start();
            SourcePoint point = findLastPointBefore(marks, partition, startNanos);
            if (point.offset() < firstOffset) {
                point = findFirstRetainedPoint(marks, partition, firstOffset);
                complete = false;
                skippedCount += point.offset() - firstOffset;
            }
            points.add(point);
        }
        return new StartPoints(points, complete, skippedCount);
    }

    /** Returns the last known point of {@code partition} that precedes every row at or after {@code startNanos}. */
    public static SourcePoint findLastPointBefore(List<ReplayMark> marks, int partition, long startNanos) {
        return listPoints(marks, partition).reversed().stream()
                .filter(marked -> marked.mark().timeNanos() <= startNanos)
                .map(MarkedPoint::point)
                .findFirst()
                .orElse(new SourcePoint(partition, 0, Long.MIN_VALUE));
    }

    /**
     * If a dataflow has read across {@code firstOffset}, the records up to its next mark were classified with
     * predecessors that no longer exist. They are skipped, because a late one among them could now be accepted.
     */
    private static SourcePoint findFirstRetainedPoint(List<ReplayMark> marks, int partition, long firstOffset) {
        MarkedPoint previous = null;
        Set<Integer> earlierDataflowIds = new HashSet<>();
        for (MarkedPoint marked : listPoints(marks, partition)) {
            if (marked.point().offset() < firstOffset) {
                previous = marked;
                earlierDataflowIds.add(marked.mark().dataflowId());
            } else if (marked.point().offset() == firstOffset
                    || earlierDataflowIds.contains(marked.mark().dataflowId())) {
                return marked.point();
            }
        }
        return new SourcePoint(
                partition,
                firstOffset,
                previous == null ? Long.MIN_VALUE : previous.point().watermarkNanos());
    }

    private static List<MarkedPoint> listPoints(List<ReplayMark> marks, int partition) {
        return marks.stream()
                .flatMap(mark -> mark.findPoint(partition).map(point -> new MarkedPoint(mark, point)).stream())
                .sorted(Comparator.comparingLong(marked -> marked.point().offset()))
                .toList();
    }
}
