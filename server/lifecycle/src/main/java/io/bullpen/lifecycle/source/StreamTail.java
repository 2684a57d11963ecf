package io.bullpen.lifecycle.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.environment.log.LogService;
import io.bullpen.plan.table.StreamTable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Finds {@code 'start' = 'latest'} for the queries that join a running dataflow. One operation runs at a time. */
public final class StreamTail {
    /** A stream is live if its newest event time is at most this far behind the clock. */
    private static final long LIVE_DELAY_NANOS = 1_000_000_000L;

    /** How long a stream counts as live without another scan. */
    private static final long LIVE_VALIDITY_NANOS = 5_000_000_000L;

    /** The 1 ms by which a capped event time can exceed its log timestamp. */
    private static final long CAP_MARGIN_NANOS = 1_000_000L;

    private final LogService log;
    private final Executor executor;
    private final StreamTable table;
    private TailScan scan;
    private long liveUntilNanos = Long.MIN_VALUE;

    public StreamTail(LogService log, Executor executor, StreamTable table) {
        this.log = log;
        this.executor = executor;
        this.table = table;
        scan = new TailScan(log, executor, table);
    }

    /**
     * Returns at least {@link TailScan#computeLatestNanos}, without I/O on a stream that was recently live. There a scan
     * would find new records for every statement, and the clock is a close upper bound because log timestamps cap event
     * times.
     */
    public CompletableFuture<Long> boundLatestNanos(Catalog catalog, long nowNanos) {
        if (nowNanos < liveUntilNanos) {
            return CompletableFuture.completedFuture(
                    Math.max(scan.computeLatestNanos(), nowNanos + CAP_MARGIN_NANOS + 1));
        }
        return log.listOffsets(table.topic())
                .thenComposeAsync(offsets -> scan.scanRecords(catalog, nowNanos, offsets), executor)
                .thenApply(_ -> {
                    updateLiveness(nowNanos);
                    return scan.computeLatestNanos();
                });
    }

    /** Continues from the finished scan of {@code start}, so that the next statement need not repeat it. */
    public void adoptScan(LatestStart start) {
        scan = start.getTail();
        updateLiveness(start.getNowNanos());
    }

    private void updateLiveness(long nowNanos) {
        long newestNanos = scan.findNewestNanos();
        boolean live = table.maxFutureSkewNanos() != null
                && newestNanos >= nowNanos - LIVE_DELAY_NANOS
                && newestNanos <= nowNanos + LIVE_DELAY_NANOS;
        liveUntilNanos = live ? nowNanos + LIVE_VALIDITY_NANOS : Long.MIN_VALUE;
    }
}
