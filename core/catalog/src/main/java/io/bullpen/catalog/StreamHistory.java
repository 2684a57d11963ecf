package io.bullpen.catalog;

import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Bounds the marks and the watermark advances of a stream, without changing which of its records are late. */
final class StreamHistory {
    /** Slightly more than the marks of Kafka's default retention, which is a week. */
    static final int MAX_MARK_COUNT = 1100;

    private record Location(int partition, long offset) {}

    private StreamHistory() {}

    /** Keeps the highest advance of each partition among those with the same {@code groupOffset}. */
    static List<SourcePoint> retainHighest(Stream<SourcePoint> advances, ToLongFunction<SourcePoint> groupOffset) {
        Map<Location, SourcePoint> highest = new LinkedHashMap<>();
        advances.forEachOrdered(point -> highest.merge(
                new Location(point.partition(), groupOffset.applyAsLong(point)),
                point,
                (earlier, later) -> later.watermarkNanos() > earlier.watermarkNanos() ? later : earlier));
        return List.copyOf(highest.values());
    }

    /**
     * Keeps only the highest advance between two marks of one dataflow, in each partition without a late or rejected
     * record between them, whose side output would contain the watermark. A lower watermark accepts the same records there,
     * and the watermark after {@code end} is unchanged.
     */
    static List<SourcePoint> collapseAdvances(List<SourcePoint> advances, ReplayMark start, ReplayMark end) {
        Map<Integer, OffsetRange> rangesWithoutSideOutputs = new HashMap<>();
        for (SourcePoint last : end.points()) {
            start.findPoint(last.partition())
                    .filter(first -> first.counts().late() == last.counts().late()
                            && first.counts().rejected() == last.counts().rejected())
                    .ifPresent(first -> rangesWithoutSideOutputs.put(
                            last.partition(), new OffsetRange(first.offset(), last.offset())));
        }
        return retainHighest(advances.stream(), advance -> {
            OffsetRange range = rangesWithoutSideOutputs.get(advance.partition());
            return range != null && range.start() <= advance.offset() && advance.offset() < range.end()
                    ? range.start()
                    : advance.offset();
        });
    }

    /** Returns the time of the latest mark that lies at or below {@code startOffsets}. No replay needs an earlier one. */
    static long findOldestNeededNanos(List<ReplayMark> marks, List<Long> startOffsets) {
        return marks.stream()
                .filter(mark ->
                        mark.points().stream().allMatch(point -> point.offset() <= startOffsets.get(point.partition())))
                .mapToLong(ReplayMark::timeNanos)
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /** Removes the marks before {@link #findOldestNeededNanos}, and one more if there are too many. */
    static List<ReplayMark> pruneMarks(List<ReplayMark> marks, List<Long> startOffsets) {
        long oldestNanos = findOldestNeededNanos(marks, startOffsets);
        return thinMarks(
                marks.stream().filter(mark -> mark.timeNanos() >= oldestNanos).toList(), MAX_MARK_COUNT - 1);
    }

    /** Removes the densest marks until {@code maxCount} remain, or none can go. */
    static List<ReplayMark> thinMarks(List<ReplayMark> marks, int maxCount) {
        List<ReplayMark> retained = new ArrayList<>(marks);
        for (int count = marks.size(); count > maxCount; count--) {
            findDensestMark(retained).ifPresent(retained::remove);
        }
        return retained;
    }

    /**
     * Finds the mark whose removal leaves the shortest gap relative to its age. The first and the last mark of a dataflow
     * are no candidates, because they show which offsets it has read.
     */
    private static Optional<ReplayMark> findDensestMark(List<ReplayMark> marks) {
        double newestNanos =
                marks.stream().mapToLong(ReplayMark::timeNanos).max().orElseThrow();
        return marks.stream()
                .sorted(Comparator.comparingInt(ReplayMark::dataflowId).thenComparingLong(ReplayMark::timeNanos))
                .gather(Gatherers.windowSliding(3))
                .filter(window ->
                        window.getFirst().dataflowId() == window.getLast().dataflowId())
                .min(Comparator.comparingDouble(
                        window -> (newestNanos - window.getFirst().timeNanos())
                                / (newestNanos - window.getLast().timeNanos())))
                .map(window -> window.get(1));
    }
}
