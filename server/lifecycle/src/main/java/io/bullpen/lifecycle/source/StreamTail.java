package io.bullpen.lifecycle.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.environment.log.LogService;
import io.bullpen.plan.table.StreamTable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Finds {@code 'start' = 'latest'} for the queries that join a running dataflow. One operation runs at a time. */
public final class StreamTail {
    private final LogService log;
    private final Executor executor;
    private final StreamTable table;
    private TailScan scan;

    public StreamTail(LogService log, Executor executor, StreamTable table) {
        this.log = log;
        this.executor = executor;
        this.table = table;
        scan = new TailScan(log, executor, table);
    }

    /**
     * Returns {@link TailScan#computeLatestNanos}. A scan passes over the records that are too far ahead of its clock, so
     * the newest time that a reader in {@code status} has accepted replaces a {@code nowNanos} that is behind it.
     */
    public CompletableFuture<Long> boundLatestNanos(Catalog catalog, ClusterStatus status, long nowNanos) {
        long clockNanos = catalog.listDataflows(table.name()).stream()
                .flatMap(dataflow -> status.listPartitions(dataflow, table.name()).stream())
                .mapToLong(reader -> reader.watermarkNanos() + table.latenessNanos())
                .reduce(nowNanos, Math::max);
        return log.listOffsets(table.topic())
                .thenComposeAsync(offsets -> scan.scanRecords(catalog, clockNanos, offsets), executor)
                .thenApply(_ -> scan.computeLatestNanos());
    }

    /** Returns the table watermark after the scan of {@link #boundLatestNanos}. */
    public CompletableFuture<Long> scanWatermarkNanos(Catalog catalog, ClusterStatus status, long nowNanos) {
        return boundLatestNanos(catalog, status, nowNanos).thenApply(_ -> scan.findWatermarkNanos());
    }

    /** Continues from the finished scan of {@code start}, so that the next statement need not repeat it. */
    public void adoptScan(LatestStart start) {
        scan = start.getTail();
    }
}
