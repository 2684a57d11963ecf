package io.bullpen.lifecycle.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.archive.ArchiveTopic;
import io.bullpen.dataflow.archive.FallbackReader;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Gives a start point at the first retained offset the watermark of the expired records before it. No mark follows them while
 * they wait in the archive of a dataflow, and with a lower watermark the new query would accept records that are late.
 */
public record ArchivedPrefix(
        LogService log, Executor executor, Namespace namespace, Catalog catalog, StreamEntry stream, long nowNanos) {
    private record ReplayStart(DataflowEntry dataflow, SourcePoint point) {}

    /** Returns {@code points} with those watermarks. {@code status} has the checkpoints from which the archives begin. */
    public CompletableFuture<List<SourcePoint>> raiseWatermarks(
            List<SourcePoint> points, List<OffsetRange> retained, ClusterStatus status) {
        List<SourcePoint> raised = new ArrayList<>();
        CompletableFuture<Void> scans = CompletableFuture.allOf();
        for (SourcePoint point : points) {
            scans = scans.thenCompose(_ ->
                            point.offset() == retained.get(point.partition()).start()
                                            && point.partition() < stream.partitionCount()
                                    ? raiseWatermark(point, status)
                                    : CompletableFuture.completedFuture(point))
                    .thenAccept(raised::add);
        }
        return scans.thenApply(_ -> raised);
    }

    private CompletableFuture<SourcePoint> raiseWatermark(SourcePoint point, ClusterStatus status) {
        String table = stream.table().name();
        return catalog.listDataflows(table).stream()
                .filter(dataflow -> dataflow.error() == null && !dataflow.isSideOutputPass())
                .map(dataflow -> new ReplayStart(
                        dataflow,
                        SourcePoint.selectPoint(
                                status.findCheckpoint(dataflow, table).points(), point.partition())))
                .filter(start -> start.point().offset() <= point.offset())
                .max(Comparator.comparingLong(start -> start.point().offset()))
                .filter(start -> start.point().offset() < point.offset())
                .map(start -> scanArchive(start, point))
                .orElseGet(() -> CompletableFuture.completedFuture(point));
    }

    /** If the archive lacks records, the watermark of the scanned ones is the highest that is known. */
    private CompletableFuture<SourcePoint> scanArchive(ReplayStart start, SourcePoint end) {
        int partition = end.partition();
        var watermark =
                new PartitionWatermark(stream.table(), partition, start.point().watermarkNanos());
        watermark.setCatalog(catalog);
        watermark.setClock(nowNanos);
        List<OffsetRange> ranges = new ArrayList<>(Collections.nCopies(partition, new OffsetRange(0, 0)));
        ranges.add(new OffsetRange(start.point().offset(), end.offset()));
        var reader = new FallbackReader(
                log,
                new ArchiveTopic(namespace.getArchiveTopic(start.dataflow().getArchiveId())),
                start.dataflow().getArchiveInput(stream.table().name()));
        return TopicScanner.scanRanges(
                        log,
                        reader,
                        executor,
                        stream,
                        ranges,
                        TopicScanner.createColumns(stream),
                        (_, record, kind, classifier) -> watermark.applyRecord(kind, record, classifier))
                .exceptionallyCompose(failure -> LogException.isDataMissing(failure)
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure))
                .thenApply(_ -> new SourcePoint(
                        partition, end.offset(), Math.max(end.watermarkNanos(), watermark.getNanos()), end.counts()));
    }
}
