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
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Finds out which source records a failed dataflow has lost. */
public record SourceLoss(LogService log, Executor executor, StreamEntry stream) {
    /** Bounds the search for compacted offsets in all partitions together, because other statements wait for it. */
    private static final long MAX_GAP_SCAN_BYTES = 512L << 20;

    /** The first record alone could be late, and so lie below the lost ones. */
    private static final int SCANNED_OFFSET_COUNT = 100;

    /** Returns true if a record below one of the {@code retained} {@code readPositions} was truncated. */
    public CompletableFuture<Boolean> checkTruncated(
            Map<Integer, ReadPosition> readPositions, List<OffsetRange> retained) {
        List<PartitionFetch> probes = new ArrayList<>();
        readPositions.forEach((index, read) -> {
            if (read.offset() >= retained.get(index).start()) {
                LogPartition partition = new LogPartition(stream.table().topic(), index);
                probes.add(PartitionFetch.createProbe(partition, stream.topicId(), read));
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
     * Returns for each of {@code ranges} an offset from which compaction has removed no record of it. The search goes back
     * from the end, and offsets that it does not reach count as removed.
     */
    public CompletableFuture<List<Long>> findCompleteStarts(List<OffsetRange> ranges) {
        LogReader reader = log.openReader();
        List<Long> starts = new ArrayList<>();
        CompletableFuture<Void> search = CompletableFuture.allOf();
        for (int index = 0; index < ranges.size(); index++) {
            var scanner = new GapScanner(
                    reader,
                    executor,
                    new LogPartition(stream.table().topic(), index),
                    ranges.get(index),
                    MAX_GAP_SCAN_BYTES / ranges.size());
            search = search.thenCompose(_ -> scanner.findCompleteStart()).thenAccept(starts::add);
        }
        return search.thenApply(_ -> starts).whenComplete((_, _) -> reader.close());
    }

    /**
     * Returns the first offset within {@code retention.ms} for each partition of a {@code CreateTime} topic whose {@code readable}
     * offsets begin as after a deletion by age: at the log's start, with a record beyond that age. Kafka deletes by age only the
     * records whose timestamps are beyond it too.
     */
    public CompletableFuture<Map<Integer, Long>> findExpiredEnds(List<OffsetRange> readable, long nowNanos) {
        String name = stream.table().topic();
        return log.describeTopic(name)
                .thenCompose(description -> description
                        .filter(topic -> !topic.logAppendTime()
                                && topic.retentionBytes() < 0
                                && stream.table().maxFutureSkewNanos() != null)
                        .filter(topic -> topic.retentionMillis() >= 0)
                        .map(topic -> Math.max(0, TimeUnit.NANOSECONDS.toMillis(nowNanos) - topic.retentionMillis()))
                        .map(minMillis -> log.findAvailableOffsets(name, minMillis)
                                .thenCombine(
                                        log.listOffsets(name),
                                        (recent, retained) -> selectExpiredEnds(readable, retained, recent)))
                        .orElseGet(() -> CompletableFuture.completedFuture(Map.of())));
    }

    private static Map<Integer, Long> selectExpiredEnds(
            List<OffsetRange> readable, List<OffsetRange> retained, Map<Integer, Long> recentOffsets) {
        Map<Integer, Long> ends = new HashMap<>();
        for (int index = 0; index < readable.size(); index++) {
            long startOffset = retained.get(index).start();
            long recentOffset = recentOffsets.getOrDefault(index, Long.MAX_VALUE);
            if (readable.get(index).start() <= startOffset
                    && startOffset < recentOffset
                    && readable.get(index).contains(recentOffset)) {
                ends.put(index, recentOffset);
            }
        }
        return ends;
    }

    /**
     * Returns an event time above the records that were lost before {@code firstPoints}, or {@code Long.MIN_VALUE} without
     * points. An accepted record is at most {@code 'max-future-skew'} ahead of its timestamp, and of a time at which it existed: the
     * broker's timestamp of a successor, or else {@code nowNanos}. The times that producers have set count only from {@code
     * expiredEnds} on, because every other successor can be late, and in a table without that option, for which no bound exists.
     */
    public CompletableFuture<Long> boundLostNanos(
            List<SourcePoint> firstPoints, List<OffsetRange> retained, Map<Integer, Long> expiredEnds, long nowNanos) {
        List<OffsetRange> ranges = new ArrayList<>(Collections.nCopies(retained.size(), new OffsetRange(0, 0)));
        Set<Integer> expiredPartitions = new HashSet<>();
        for (SourcePoint point : firstPoints) {
            long expiredEnd = expiredEnds.getOrDefault(point.partition(), -1L);
            if (expiredEnd >= point.offset()) {
                expiredPartitions.add(point.partition());
            }
            long startOffset = Math.max(point.offset(), expiredEnd);
            long endOffset = Math.min(
                    startOffset + SCANNED_OFFSET_COUNT,
                    retained.get(point.partition()).end());
            ranges.set(point.partition(), new OffsetRange(startOffset, endOffset));
        }
        Long maxSkewNanos = stream.table().maxFutureSkewNanos();
        Map<Integer, Long> appendTimes = new HashMap<>();
        LongSummaryStatistics eventTimes = new LongSummaryStatistics();
        TopicScanner.Visitor visitor = (partition, record, kind, classifier) -> {
            long timestampNanos = TimeUnit.MILLISECONDS.toNanos(record.getTimestampMillis() + 1);
            if (record.hasLogAppendTime()) {
                appendTimes.putIfAbsent(partition, timestampNanos);
            } else if (expiredPartitions.contains(partition)) {
                appendTimes.merge(partition, Math.min(timestampNanos, nowNanos), Math::max);
            }
            if (maxSkewNanos == null && kind == RecordClassifier.Kind.ROW) {
                eventTimes.accept(classifier.getTimeNanos() + stream.table().latenessNanos() + 1);
            }
        };
        return TopicScanner.scanRanges(log, executor, stream, ranges, visitor)
                .thenApply(_ -> firstPoints.stream()
                        .mapToLong(point -> boundEventNanos(appendTimes.getOrDefault(point.partition(), nowNanos)))
                        .reduce(eventTimes.getMax(), Math::max));
    }

    /** Returns an event time above the accepted records that were appended before {@code appendNanos}. */
    public long boundEventNanos(long appendNanos) {
        return Math.addExact(
                appendNanos, Objects.requireNonNullElse(stream.table().maxFutureSkewNanos(), 0L));
    }
}
