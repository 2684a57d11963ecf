package io.bullpen.lifecycle.source;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** What the first readable records of some partitions show about the lost ones before them. */
final class FirstRecords {
    private static final int FIRST_SCAN_OFFSET_COUNT = 100;
    private static final int MAX_SCAN_OFFSET_COUNT = 100_000;

    /** Among fewer rows, one step often spans most of their time by chance. */
    private static final int MIN_ROW_COUNT_FOR_JUMP = 10;

    private final LogService log;
    private final Executor executor;
    private final StreamEntry stream;

    /** The highest event time after each of the first rows. */
    private final Map<Integer, List<Long>> highestTimesByPartition = new HashMap<>();

    private final Map<Integer, Long> appendNanosByPartition = new HashMap<>();
    private long minTimestampMillis = Long.MAX_VALUE;

    FirstRecords(LogService log, Executor executor, StreamEntry stream) {
        this.log = log;
        this.executor = executor;
        this.stream = stream;
    }

    CompletableFuture<Void> scanRanges(List<OffsetRange> ranges) {
        return scanRanges(ranges, FIRST_SCAN_OFFSET_COUNT);
    }

    boolean hasRow(int partition) {
        return highestTimesByPartition.containsKey(partition);
    }

    /**
     * Returns a time above the lost rows of {@code partition} unless its first rows are late, or {@code Long.MIN_VALUE} if it has none. A
     * jump that spans most of their time may be the end of some late rows, so the row after it counts as the first.
     */
    long estimateLostEndNanos(int partition) {
        List<Long> times = highestTimesByPartition.get(partition);
        if (times == null) {
            return Long.MIN_VALUE;
        }
        long halfSpanNanos = times.getLast() / 2 - times.getFirst() / 2;
        int firstIndex = IntStream.range(1, times.size() < MIN_ROW_COUNT_FOR_JUMP ? 0 : times.size())
                .filter(index -> times.get(index) > addSaturated(times.get(index - 1), halfSpanNanos))
                .findFirst()
                .orElse(0);
        return addSaturated(times.get(firstIndex), stream.table().latenessNanos() + 1);
    }

    /** Returns a time at which the broker had appended the first record, or {@code Long.MAX_VALUE}. */
    long getAppendNanos(int partition) {
        return appendNanosByPartition.getOrDefault(partition, Long.MAX_VALUE);
    }

    /** Returns the lowest Kafka timestamp of a partition's first row, or {@code Long.MAX_VALUE}. */
    long getMinTimestampMillis() {
        return minTimestampMillis;
    }

    /** Scans ten times as many offsets of a partition in which it finds no row. */
    private CompletableFuture<Void> scanRanges(List<OffsetRange> ranges, int offsetCount) {
        if (offsetCount > MAX_SCAN_OFFSET_COUNT || ranges.stream().allMatch(range -> range.start() == range.end())) {
            return CompletableFuture.allOf();
        }
        List<OffsetRange> scanned = ranges.stream()
                .map(range -> new OffsetRange(range.start(), Math.min(range.end(), range.start() + offsetCount)))
                .toList();
        return TopicScanner.scanRanges(log, executor, stream, scanned, this::addRecord)
                .thenCompose(_ -> scanRanges(
                        IntStream.range(0, ranges.size())
                                .mapToObj(partition -> hasRow(partition)
                                        ? new OffsetRange(0, 0)
                                        : new OffsetRange(
                                                scanned.get(partition).end(),
                                                ranges.get(partition).end()))
                                .toList(),
                        10 * offsetCount));
    }

    private void addRecord(
            int partition, RecordCursor record, RecordClassifier.Kind kind, RecordClassifier classifier) {
        if (record.hasLogAppendTime()) {
            appendNanosByPartition.putIfAbsent(
                    partition, TimeUnit.MILLISECONDS.toNanos(record.getTimestampMillis() + 1));
        }
        if (kind != RecordClassifier.Kind.ROW) {
            return;
        }
        List<Long> times = highestTimesByPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
        if (times.isEmpty() && record.hasTimestamp()) {
            minTimestampMillis = Math.min(minTimestampMillis, record.getTimestampMillis());
        }
        if (times.size() < FIRST_SCAN_OFFSET_COUNT) {
            times.add(Math.max(classifier.getTimeNanos(), times.isEmpty() ? Long.MIN_VALUE : times.getLast()));
        }
    }
}
