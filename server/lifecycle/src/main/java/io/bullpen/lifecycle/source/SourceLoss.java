package io.bullpen.lifecycle.source;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.Futures;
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
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/** Finds out which source records a failed dataflow has lost. */
public record SourceLoss(LogService log, Executor executor, StreamEntry stream) {
    /** Bounds the search for compacted offsets in all partitions together, because other statements wait for it. */
    private static final long MAX_GAP_SCAN_BYTES = 512L << 20;

    /** The first record alone could be late, and so lie below the lost ones. */
    private static final int SCANNED_OFFSET_COUNT = 100;

    /** Many records can share one time, so the search for ordered rows reads this many at once. */
    private static final int ORDERED_OFFSET_COUNT = 10_000;

    /** Bounds that search in all partitions together. */
    private static final int MAX_TOTAL_OFFSET_COUNT = 4_000_000;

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

    /** Returns the dataflows of this stream that have read positions, and no readers that would notice a truncation. */
    public List<DataflowEntry> listStoppedDataflows(Catalog catalog, ClusterStatus status) {
        return catalog.listDataflows(stream.table().name()).stream()
                .filter(dataflow -> (dataflow.error() != null || !status.isRunning(dataflow))
                        && !selectReadPositions(dataflow).isEmpty())
                .toList();
    }

    /** Returns one of {@code dataflows} that has read truncated records of this stream. Its marks, and the stream's, may name other records. */
    public CompletableFuture<Optional<DataflowEntry>> findTruncatedDataflow(
            List<DataflowEntry> dataflows, List<OffsetRange> retained) {
        return Futures.collectAll(dataflows.stream()
                        .filter(_ -> retained.size() >= stream.partitionCount())
                        .map(dataflow -> checkTruncated(selectReadPositions(dataflow), retained)
                                .thenApply(truncated -> Optional.of(dataflow).filter(_ -> truncated)))
                        .toList())
                .thenApply(found -> found.stream().flatMap(Optional::stream).findFirst());
    }

    private Map<Integer, ReadPosition> selectReadPositions(DataflowEntry dataflow) {
        return dataflow.getInput(stream.table().name())
                .selectValues(dataflow.proposeGeneration().recovery().readPositions());
    }

    /** Returns for each partition the first offset that was truncated after it was read, or else the end of {@code retained}. */
    public CompletableFuture<List<Long>> findSurvivingEnds(
            Map<Integer, ReadPosition> readPositions, List<OffsetRange> retained, List<ReplayMark> marks) {
        List<Long> ends =
                new ArrayList<>(retained.stream().map(OffsetRange::end).toList());
        LogReader reader = log.openReader();
        CompletableFuture<Void> search = CompletableFuture.allOf();
        for (Map.Entry<Integer, ReadPosition> entry : readPositions.entrySet()) {
            int index = entry.getKey();
            ReadPosition read = entry.getValue();
            OffsetRange range = retained.get(index);
            search = search.thenCompose(_ -> checkTruncated(Map.of(index, read), retained))
                    .thenCompose(truncated -> truncated
                            ? findEpochEnd(
                                            reader,
                                            index,
                                            read.leaderEpoch(),
                                            range.start(),
                                            Math.min(read.offset(), range.end()))
                                    .thenCompose(epochEnd -> findRefillStart(index, range.start(), epochEnd, marks))
                            : CompletableFuture.completedFuture(range.end()))
                    .thenAccept(endOffset -> ends.set(index, endOffset));
        }
        return search.thenApply(_ -> ends).whenComplete((_, _) -> reader.close());
    }

    /**
     * Returns {@code stream}, which has no dataflow, without the history of records that were truncated after they were read. It
     * then omits the marks of all retained records, because the epochs of a restored broker do not show which were replaced.
     */
    public CompletableFuture<StreamEntry> omitTruncatedHistory(List<OffsetRange> retained) {
        return checkTruncated(stream.lastReadPositions(), retained)
                .thenCompose(truncated -> truncated
                        ? findSurvivingEnds(stream.lastReadPositions(), retained, stream.marks())
                                .thenApply(ends -> stream.truncateAt(ends::get, retained, selectSideOutputsBelow(ends))
                                        .withoutMarksAbove(partition ->
                                                retained.get(partition).start()))
                        : CompletableFuture.completedFuture(stream));
    }

    private Map<Integer, List<OffsetRange>> selectSideOutputsBelow(List<Long> endOffsets) {
        Map<Integer, List<OffsetRange>> selected = new TreeMap<>(stream.committedSideOutputs());
        selected.replaceAll((partition, ranges) -> ranges.stream()
                .map(range -> new OffsetRange(
                        range.start(), Math.clamp(endOffsets.get(partition), range.start(), range.end())))
                .filter(range -> range.start() < range.end())
                .toList());
        return selected;
    }

    /** Returns the first offset in {@code [startOffset, endOffset)} whose record contradicts {@code marks}, or else {@code endOffset}. */
    private CompletableFuture<Long> findRefillStart(
            int partition, long startOffset, long endOffset, List<ReplayMark> marks) {
        List<SourcePoint> points = marks.stream()
                .flatMap(mark -> mark.findPoint(partition).stream())
                .toList();
        long readOffset = points.stream().mapToLong(SourcePoint::offset).reduce(0, Math::max);
        long watermarkNanos =
                points.stream().mapToLong(SourcePoint::watermarkNanos).reduce(Long.MIN_VALUE, Math::max);
        return startOffset >= endOffset || watermarkNanos == Long.MIN_VALUE
                ? CompletableFuture.completedFuture(endOffset)
                : new RefillSearch(log, executor, stream, new SourcePoint(partition, readOffset, watermarkNanos))
                        .findFirstOffset(new OffsetRange(startOffset, endOffset));
    }

    /** Finds by binary search the first offset from {@code startOffset} on whose record has an epoch above {@code leaderEpoch}. */
    private CompletableFuture<Long> findEpochEnd(
            LogReader reader, int partition, int leaderEpoch, long startOffset, long endOffset) {
        if (startOffset >= endOffset) {
            return CompletableFuture.completedFuture(endOffset);
        }
        long offset = startOffset + (endOffset - startOffset) / 2;
        var request =
                new PartitionFetch(new LogPartition(stream.table().topic(), partition), stream.topicId(), offset, 1);
        return reader.fetch(List.of(request.withUncommitted()), 0)
                .thenComposeAsync(
                        results -> results.getFirst().nextOffset() > offset
                                        && results.getFirst().lastLeaderEpoch() <= leaderEpoch
                                ? findEpochEnd(reader, partition, leaderEpoch, offset + 1, endOffset)
                                : findEpochEnd(reader, partition, leaderEpoch, startOffset, offset),
                        executor);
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
     * Returns an event time above the records that were lost before {@code firstPoints}, or {@code Long.MIN_VALUE} without
     * points. An accepted record is at most {@code 'max-future-skew'} ahead of a time at which it existed: the broker's
     * timestamp of a successor, or else {@code nowNanos}. In a table without that option, no bound exists.
     *
     * <p>Where producers set the timestamps, the first successor that is not late bounds the lost records instead.
     *
     * @param cutNanos a time that the partitions had reached before the loss, or {@code Long.MAX_VALUE} if the feed may have changed
     */
    public CompletableFuture<Long> boundLostNanos(
            List<SourcePoint> firstPoints, List<OffsetRange> retained, long cutNanos, long nowNanos) {
        List<OffsetRange> ranges = new ArrayList<>(Collections.nCopies(retained.size(), new OffsetRange(0, 0)));
        for (SourcePoint point : firstPoints) {
            long endOffset = Math.min(
                    point.offset()
                            + (stream.table().maxFutureSkewNanos() == null
                                    ? SCANNED_OFFSET_COUNT
                                    : ORDERED_OFFSET_COUNT),
                    retained.get(point.partition()).end());
            ranges.set(point.partition(), new OffsetRange(point.offset(), endOffset));
        }
        Long maxSkewNanos = stream.table().maxFutureSkewNanos();
        Map<Integer, Long> appendTimes = new HashMap<>();
        Map<Integer, OrderedRows> orderedRows = new HashMap<>();
        LongSummaryStatistics eventTimes = new LongSummaryStatistics();
        TopicScanner.Visitor visitor = (partition, record, kind, classifier) -> {
            if (record.hasLogAppendTime()) {
                appendTimes.putIfAbsent(partition, TimeUnit.MILLISECONDS.toNanos(record.getTimestampMillis() + 1));
            } else if (maxSkewNanos != null && kind == RecordClassifier.Kind.ROW) {
                orderedRows
                        .computeIfAbsent(partition, _ -> new OrderedRows(cutNanos))
                        .addRow(classifier.getTimeNanos());
            }
            if (maxSkewNanos == null && kind == RecordClassifier.Kind.ROW) {
                eventTimes.accept(classifier.getTimeNanos() + stream.table().latenessNanos() + 1);
            }
        };
        long maxOffsetCount = MAX_TOTAL_OFFSET_COUNT / Math.max(1, firstPoints.size());
        IntPredicate needsMoreRows = partition -> orderedRows.containsKey(partition)
                && orderedRows.get(partition).canEndWithJump(nowNanos - Objects.requireNonNull(maxSkewNanos));
        return scanWhile(ranges, retained, maxOffsetCount, needsMoreRows, visitor)
                .thenApply(_ -> {
                    orderedRows.forEach((partition, rows) -> appendTimes.putIfAbsent(
                            partition,
                            Math.min(
                                    nowNanos,
                                    addSaturated(
                                            rows.getPunctualNanos(),
                                            stream.table().latenessNanos()))));
                    return firstPoints.stream()
                            .mapToLong(point -> boundEventNanos(appendTimes.getOrDefault(point.partition(), nowNanos)))
                            .reduce(eventTimes.getMax(), Math::max);
                });
    }

    /** Scans {@code ranges}, and continues up to {@code maxOffsetCount} offsets in each partition that {@code needsMoreRows}. */
    private CompletableFuture<Void> scanWhile(
            List<OffsetRange> ranges,
            List<OffsetRange> retained,
            long maxOffsetCount,
            IntPredicate needsMoreRows,
            TopicScanner.Visitor visitor) {
        if (ranges.stream().allMatch(range -> range.start() >= range.end())) {
            return CompletableFuture.allOf();
        }
        return TopicScanner.scanRanges(log, executor, stream, ranges, visitor).thenCompose(reached -> {
            long remainingCount = maxOffsetCount - ORDERED_OFFSET_COUNT;
            List<OffsetRange> next = new ArrayList<>(Collections.nCopies(ranges.size(), new OffsetRange(0, 0)));
            for (int partition = 0; partition < ranges.size() && remainingCount > 0; partition++) {
                long offset = ranges.get(partition).end();
                if (offset > 0 && reached.get(partition) == offset && needsMoreRows.test(partition)) {
                    long endOffset = Math.min(
                            offset + ORDERED_OFFSET_COUNT,
                            retained.get(partition).end());
                    next.set(partition, new OffsetRange(offset, endOffset));
                }
            }
            return scanWhile(next, retained, remainingCount, needsMoreRows, visitor);
        });
    }

    /** Returns an event time above the accepted records that were appended before {@code appendNanos}. */
    public long boundEventNanos(long appendNanos) {
        return Math.addExact(
                appendNanos, Objects.requireNonNullElse(stream.table().maxFutureSkewNanos(), 0L));
    }
}
