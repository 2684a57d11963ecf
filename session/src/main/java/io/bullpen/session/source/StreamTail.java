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
import java.util.stream.IntStream;

/**
 * Finds where a query with {@code 'start' = 'latest'} begins. It scans a bounded number of the newest records, and
 * never the same offset twice. One operation runs at a time.
 */
public final class StreamTail {
    private static final int MAX_SCAN_RECORDS = 1 << 18;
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
    public CompletableFuture<Long> scanLatestNanos(StreamEntry stream, long nowNanos) {
        return log.listOffsets(stream.table().topic())
                .thenComposeAsync(offsets -> scanNewRecords(stream, offsets), executor)
                .thenApply(_ -> {
                    long newestNanos = findNewestNanos();
                    boolean live = stream.table().maxFutureSkewNanos() != null
                            && newestNanos >= nowNanos - LIVE_DELAY_NANOS
                            && newestNanos <= nowNanos + LIVE_DELAY_NANOS;
                    liveUntilNanos = live ? nowNanos + LIVE_VALIDITY_NANOS : Long.MIN_VALUE;
                    return computeLatestNanos(stream);
                });
    }

    /** Returns where a new dataflow reads from. {@code startNanos} is at least the result of the last scan. */
    public List<SourcePoint> listStartPoints(long startNanos) {
        return partitions.stream()
                .map(partition -> partition.findStartPoint(startNanos))
                .toList();
    }

    /** Returns the watermark before the offset of {@code point}, including the advances recorded up to there. */
    public static long computeWatermark(StreamEntry stream, SourcePoint point) {
        return stream.advances().stream()
                .filter(advance -> advance.partition() == point.partition() && advance.offset() <= point.offset())
                .mapToLong(SourcePoint::watermarkNanos)
                .reduce(point.watermarkNanos(), Math::max);
    }

    private CompletableFuture<Void> scanNewRecords(StreamEntry stream, List<OffsetRange> offsets) {
        while (partitions.size() < offsets.size()) {
            partitions.add(new PartitionTail(partitions.size(), stream.table().latenessNanos()));
        }
        int maxRecords = Math.max(MIN_PARTITION_RECORDS, MAX_SCAN_RECORDS / offsets.size());
        List<OffsetRange> ranges = IntStream.range(0, offsets.size())
                .mapToObj(index -> partitions.get(index).selectRange(offsets.get(index), maxRecords))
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
                .mapToLong(partition -> computeWatermark(stream, partition.getEndPoint()))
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
