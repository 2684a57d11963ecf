package io.bullpen.lifecycle.source;

import io.bullpen.catalog.CutTimes;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.RecentOffsets;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Refuses the start time of a new query if records that it cannot read may have rows from that time on. No accepted row exceeds a
 * later one of its partition by more than the lateness, so the first readable row bounds them. A heartbeat does not, because it can lag.
 */
public record ExpiredStartCheck(LogService log, Executor executor, StreamEntry stream, RecentOffsets recentOffsets) {
    private static final int FIRST_SCAN_OFFSET_COUNT = 100;
    private static final int MAX_SCAN_OFFSET_COUNT = 100_000;

    /** The query would read the {@code retained} offsets from {@code points}, which were selected from {@code marks}. */
    public CompletableFuture<Void> checkStart(
            long startNanos, List<SourcePoint> points, List<ReplayMark> marks, List<OffsetRange> retained) {
        List<OffsetRange> ranges = new ArrayList<>(Collections.nCopies(retained.size(), new OffsetRange(0, 0)));
        for (SourcePoint point : points) {
            int partition = point.partition();
            // The start of an 'earliest' query, and its checkpoints before its first row, can follow removed rows.
            List<ReplayMark> timedMarks = marks.stream()
                    .filter(mark -> mark.timeNanos() != Long.MIN_VALUE
                            && SourcePoint.selectPoint(mark.points(), partition).watermarkNanos() != Long.MIN_VALUE)
                    .toList();
            if (retained.get(partition).start() > 0
                    && StartPoints.findLastPointBefore(timedMarks, partition, startNanos)
                                    .offset()
                            < point.offset()
                    && !hasArrivedBefore(point, startNanos)) {
                long endOffset =
                        Math.max(point.offset(), retained.get(partition).end());
                ranges.set(partition, new OffsetRange(point.offset(), endOffset));
            }
        }
        if (startNanos == Long.MIN_VALUE) {
            return CompletableFuture.allOf();
        }
        return findCompleteNanos(ranges, FIRST_SCAN_OFFSET_COUNT).thenAccept(completeNanos -> {
            if (completeNanos > startNanos) {
                throw new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "retention may have removed rows of table \"%s\" from %s on; set 'start' to '%s' or later, or to 'earliest' for all retained rows"
                                .formatted(
                                        stream.table().name(),
                                        ValueText.formatTimestamp(startNanos),
                                        ValueText.formatTimestamp(CutTimes.roundUpToSecond(completeNanos))));
            }
        });
    }

    /** Returns a time above the rows before {@code ranges}. Scans ten times as many offsets of a partition in which it finds no time. */
    private CompletableFuture<Long> findCompleteNanos(List<OffsetRange> ranges, int offsetCount) {
        if (offsetCount > MAX_SCAN_OFFSET_COUNT || ranges.stream().allMatch(range -> range.start() == range.end())) {
            return CompletableFuture.completedFuture(Long.MIN_VALUE);
        }
        Map<Integer, Long> completeNanosByPartition = new HashMap<>();
        TopicScanner.Visitor visitor = (partition, _, kind, classifier) -> {
            if (kind == RecordClassifier.Kind.ROW) {
                long timeNanos = Math.min(classifier.getTimeNanos(), classifier.getTimeCapNanos());
                completeNanosByPartition.putIfAbsent(
                        partition, timeNanos + stream.table().latenessNanos() + 1);
            }
        };
        List<OffsetRange> scanned = ranges.stream()
                .map(range -> new OffsetRange(range.start(), Math.min(range.end(), range.start() + offsetCount)))
                .toList();
        return TopicScanner.scanRanges(log, executor, stream, scanned, visitor).thenCompose(_ -> {
            List<OffsetRange> remaining = IntStream.range(0, ranges.size())
                    .mapToObj(partition -> completeNanosByPartition.containsKey(partition)
                            ? new OffsetRange(0, 0)
                            : new OffsetRange(
                                    scanned.get(partition).end(),
                                    ranges.get(partition).end()))
                    .toList();
            return findCompleteNanos(remaining, 10 * offsetCount)
                    .thenApply(laterNanos ->
                            completeNanosByPartition.values().stream().reduce(laterNanos, Math::max));
        });
    }

    /** Returns true if the records below {@code point} arrived too early for a reader to accept a time from {@code startNanos} on. */
    private boolean hasArrivedBefore(SourcePoint point, long startNanos) {
        Long skewNanos = stream.table().maxFutureSkewNanos();
        return skewNanos != null
                && startNanos > skewNanos
                && recentOffsets.findArrivalNanos(stream, point.partition(), point.offset()) < startNanos - skewNanos;
    }
}
