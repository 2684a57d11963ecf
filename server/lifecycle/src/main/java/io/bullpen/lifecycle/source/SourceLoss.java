package io.bullpen.lifecycle.source;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Finds out which source records a failed dataflow has lost. */
public record SourceLoss(LogService log, Executor executor, StreamEntry stream) {
    /** The first record alone could be late, and so lie below the lost ones. */
    private static final int SCANNED_OFFSET_COUNT = 100;

    /** Returns true if a record below one of the {@code retained} {@code readPositions} was truncated. */
    public CompletableFuture<Boolean> checkTruncated(
            Map<Integer, ReadPosition> readPositions, List<OffsetRange> retained) {
        List<PartitionFetch> probes = new ArrayList<>();
        readPositions.forEach((index, read) -> {
            if (read.offset() >= retained.get(index).start()) {
                LogPartition partition = new LogPartition(stream.table().topic(), index);
                probes.add(new PartitionFetch(partition, stream.topicId(), read.offset(), 1, read.leaderEpoch()));
            }
        });
        if (probes.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        LogReader reader = log.openReader();
        return reader.fetch(probes, 0)
                .thenApply(_ -> false)
                .exceptionallyCompose(failure -> LogException.isDataMissing(failure)
                        ? CompletableFuture.completedFuture(true)
                        : CompletableFuture.failedFuture(failure))
                .whenComplete((_, _) -> reader.close());
    }

    /**
     * Estimates an event time above the records that were lost before {@code firstPoints}, from the rows that follow
     * them. It is {@code nowNanos} if there is no such row, and {@code Long.MIN_VALUE} without points.
     */
    public CompletableFuture<Long> boundLostNanos(
            List<SourcePoint> firstPoints, List<OffsetRange> retained, long nowNanos) {
        List<OffsetRange> ranges = new ArrayList<>(Collections.nCopies(retained.size(), new OffsetRange(0, 0)));
        for (SourcePoint point : firstPoints) {
            long endOffset = Math.min(
                    point.offset() + SCANNED_OFFSET_COUNT,
                    retained.get(point.partition()).end());
            ranges.set(point.partition(), new OffsetRange(point.offset(), endOffset));
        }
        Map<Integer, Long> firstTimestamps = new HashMap<>();
        Map<Integer, Long> boundsByPartition = new HashMap<>();
        TopicScanner.Visitor visitor = (partition, _, kind, classifier) -> {
            if (kind == RecordClassifier.Kind.ROW) {
                // A lost record was appended before the first row, and is at most the lateness after an accepted one.
                long appendNanos = firstTimestamps.computeIfAbsent(partition, _ -> classifier.getTimeCapNanos());
                long eventNanos = classifier.getTimeNanos() + stream.table().latenessNanos() + 1;
                boundsByPartition.merge(partition, Math.min(appendNanos, eventNanos), Math::max);
            }
        };
        return TopicScanner.scanRanges(log, executor, stream, ranges, visitor)
                .thenApply(_ -> boundsByPartition.values().stream()
                        .max(Long::compare)
                        .orElse(firstPoints.isEmpty() ? Long.MIN_VALUE : nowNanos));
    }
}
