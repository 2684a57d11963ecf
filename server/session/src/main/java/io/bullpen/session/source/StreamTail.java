package io.bullpen.session.source;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds where a query with {@code 'start' = 'latest'} begins. It scans a bounded number of the newest records, and
 * continues from there in later statements. One operation runs at a time.
 */
public final class StreamTail {
    private static final int MAX_SCAN_RECORDS = 1 << 18;
    private static final int MAX_EXTENDED_SCAN_RECORDS = 1 << 22;
    private static final int MIN_PARTITION_RECORDS = 1 << 10;
    /** A stream is live if its newest event time is at most this far behind the clock. */
    private static final long LIVE_DELAY_NANOS = 1_000_000_000L;
    /** How long a stream counts as live without another scan. */
    private static final long LIVE_VALIDITY_NANOS = 5_000_000_000L;
    /** The 1 ms by which a capped event time can exceed its log timestamp. */
    private static final long CAP_MARGIN_NANOS = 1_000_000L;

    private final LogService log;
    private final Executor executor;
    private final List<PartitionTail> partitions = new ArrayList<>();
    private long liveUntilNanos = Long.MIN_VALUE;

    public StreamTail(LogService log, Executor executor) {
        this.log = log;
        this.executor = executor;
    }

    /**
     * As {@link #scanLatestNanos}, but without I/O on a stream that was recently live. There a scan would find new
     * records for every statement, and the clock is a close upper bound because log timestamps cap event times.
     */
    public CompletableFuture<Long> boundLatestNanos(StreamEntry stream, long nowNanos) {
        return nowNanos < liveUntilNanos
                ? CompletableFuture.completedFuture(
                        Math.max(computeLatestNanos(stream), nowNanos + CAP_MARGIN_NANOS + 1))
                : scanLatestNanos(stream, nowNanos);
    }

    /**
     * Returns a time above the newest capped event time and at least the table watermark, or {@code Long.MIN_VALUE}
     * if there is neither.
     */
    private CompletableFuture<Long> scanLatestNanos(StreamEntry stream, long nowNanos) {
        return scanNewRecords(stream, MAX_SCAN_RECORDS).thenApply(_ -> {
            long newestNanos = findNewestNanos();
            boolean live = stream.table().maxFutureSkewNanos() != null
                    && newestNanos >= nowNanos - LIVE_DELAY_NANOS
                    && newestNanos <= nowNanos + LIVE_DELAY_NANOS;
            liveUntilNanos = live ? nowNanos + LIVE_VALIDITY_NANOS : Long.MIN_VALUE;
            return computeLatestNanos(stream);
        });
    }

    /**
     * As {@link #scanLatestNanos}, for a new dataflow, which also needs the watermarks. A partition whose watermark may
     * depend on a record before the scan is scanned again from an earlier offset.
     */
    public CompletableFuture<Long> scanWatermarks(StreamEntry stream, long nowNanos, Consumer<String> notices) {
        return scanLatestNanos(stream, nowNanos).thenCompose(latestNanos -> {
            if (partitions.stream().allMatch(PartitionTail::isExact)) {
                return CompletableFuture.completedFuture(latestNanos);
            }
            partitions.stream().filter(partition -> !partition.isExact()).forEach(PartitionTail::reset);
            return scanNewRecords(stream, MAX_EXTENDED_SCAN_RECORDS).thenApply(_ -> {
                if (!partitions.stream().allMatch(PartitionTail::isExact)) {
                    notices.accept(
                            ("'latest' ignores event times before the last %d records of topic \"%s\"; set 'start' to a"
                                            + " timestamp if an earlier record is newer than all of those")
                                    .formatted(
                                            MAX_EXTENDED_SCAN_RECORDS,
                                            stream.table().topic()));
                }
                return computeLatestNanos(stream);
            });
        });
    }

    /** Returns where a new dataflow reads from. {@code startNanos} is at least the result of the last scan. */
    public List<SourcePoint> listStartPoints(long startNanos) {
        return partitions.stream()
                .map(partition -> partition.findStartPoint(startNanos))
                .toList();
    }

    private CompletableFuture<Void> scanNewRecords(StreamEntry stream, int maxTotalRecords) {
        return log.listOffsets(stream.table().topic())
                .thenComposeAsync(offsets -> scanOffsets(stream, offsets, maxTotalRecords), executor);
    }

    private CompletableFuture<Void> scanOffsets(StreamEntry stream, List<OffsetRange> offsets, int maxTotalRecords) {
        while (partitions.size() < offsets.size()) {
            partitions.add(new PartitionTail(partitions.size(), stream.table().latenessNanos()));
        }
        int maxRecords = Math.max(MIN_PARTITION_RECORDS, maxTotalRecords / offsets.size());
        List<OffsetRange> ranges = IntStream.range(0, offsets.size())
                .mapToObj(index -> partitions.get(index).startScan(offsets.get(index), maxRecords))
                .toList();
        TopicScanner.Visitor visitor = (partition, offset, kind, classifier) ->
                partitions.get(partition).addRecord(offset, kind, classifier);
        return TopicScanner.scanRanges(log, executor, stream, ranges, visitor).thenAccept(reachedOffsets -> {
            for (int index = 0; index < ranges.size(); index++) {
                if (ranges.get(index).end() - reachedOffsets.get(index) == maxRecords) {
                    throw new QueryException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "an open transaction hides the last %d records of partition %d of topic \"%s\"; try again after it ends, or set 'start' to a timestamp"
                                    .formatted(maxRecords, index, stream.table().topic()));
                }
                partitions.get(index).finishScan(reachedOffsets.get(index));
            }
        });
    }

    private long computeLatestNanos(StreamEntry stream) {
        long newestNanos = findNewestNanos();
        long watermarkNanos = partitions.stream()
                .mapToLong(partition -> stream.computeWatermark(partition.getEndPoint()))
                .min()
                .orElseThrow();
        return newestNanos == Long.MIN_VALUE ? watermarkNanos : Math.max(newestNanos + 1, watermarkNanos);
    }

    private long findNewestNanos() {
        return partitions.stream()
                .mapToLong(PartitionTail::getNewestNanos)
                .max()
                .orElseThrow();
    }
}
