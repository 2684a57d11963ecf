package io.bullpen.lifecycle.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.dataflow.archive.ArchiveTopic;
import io.bullpen.dataflow.archive.FallbackReader;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the watermark of the expired records before the first retained offset. No mark follows them while they wait in a
 * dataflow, and with a lower watermark a new reader would accept records that are late.
 */
public record ArchivedPrefix(
        LogService log, Executor executor, Namespace namespace, Catalog catalog, StreamEntry stream, long nowNanos) {
    private static final int MAX_COMPARED_RECORDS = 1 << 18;

    private record ReplayStart(DataflowEntry dataflow, SourcePoint point) {}

    /**
     * Returns {@code start} with those watermarks. {@code status} has the checkpoints from which the archives begin. If an archive
     * lacks the expired records, the result skips the retained ones whose outcome may depend on them.
     */
    public CompletableFuture<StartPoints> raiseWatermarks(
            StartPoints start, List<OffsetRange> retained, ClusterStatus status) {
        List<SourcePoint> raised = new ArrayList<>();
        CompletableFuture<Void> scans = CompletableFuture.allOf();
        for (SourcePoint point : start.points()) {
            scans = scans.thenCompose(_ ->
                            point.offset() == retained.get(point.partition()).start()
                                            && point.partition() < stream.partitionCount()
                                    ? raiseWatermark(point, status)
                                    : CompletableFuture.completedFuture(point))
                    .thenAccept(raised::add);
        }
        return scans.thenApply(_ -> new StartPoints(
                raised, start.complete(), start.skippedCount() + sumOffsets(raised) - sumOffsets(start.points())));
    }

    private static long sumOffsets(List<SourcePoint> points) {
        return points.stream().mapToLong(SourcePoint::offset).sum();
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
                .map(start -> scanArchive(start, point, status))
                .orElseGet(() -> CompletableFuture.completedFuture(point));
    }

    private CompletableFuture<SourcePoint> scanArchive(ReplayStart start, SourcePoint end, ClusterStatus status) {
        PartitionWatermark watermark = createWatermark(start.point());
        var reader = new FallbackReader(
                log,
                new ArchiveTopic(namespace.getArchiveTopic(start.dataflow().getArchiveId())),
                start.dataflow().getArchiveInput(stream.table().name()));
        return TopicScanner.scanRanges(
                        log,
                        reader,
                        executor,
                        stream,
                        listRanges(start.point(), end.offset()),
                        TopicScanner.createColumns(stream),
                        (_, record, kind, classifier) -> watermark.applyRecord(kind, record, classifier))
                .exceptionallyCompose(failure -> LogException.isDataMissing(failure)
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(reachedOffsets -> {
                    var raised = new SourcePoint(
                            end.partition(),
                            end.offset(),
                            Math.max(end.watermarkNanos(), watermark.getNanos()),
                            end.counts());
                    return reachedOffsets.isEmpty()
                            ? compareWithReader(start, raised, status)
                            : CompletableFuture.completedFuture(raised);
                });
    }

    /** Returns the position of the dataflow's reader if a scan from {@code first} gives a lower watermark or fewer late records. */
    private CompletableFuture<SourcePoint> compareWithReader(
            ReplayStart start, SourcePoint first, ClusterStatus status) {
        TaskStatus.PartitionStatus reader = status
                .listPartitions(start.dataflow(), stream.table().name())
                .stream()
                .filter(candidate -> candidate.partition() == first.partition()
                        && candidate.nextOffset() >= first.offset()
                        && candidate.nextOffset() - first.offset() <= MAX_COMPARED_RECORDS)
                .findFirst()
                .orElse(null);
        if (reader == null) {
            return CompletableFuture.completedFuture(first);
        }
        PartitionWatermark watermark = createWatermark(first);
        var lateCount = new AtomicLong(start.point().counts().late());
        TopicScanner.Visitor visitor = (_, record, kind, classifier) -> {
            if (watermark.applyRecord(kind, record, classifier) == RecordClassifier.Kind.LATE) {
                lateCount.incrementAndGet();
            }
        };
        return TopicScanner.scanRanges(log, executor, stream, listRanges(first, reader.nextOffset()), visitor)
                .thenApply(_ -> {
                    watermark.applyAdvances(reader.nextOffset());
                    return watermark.getNanos() < reader.watermarkNanos()
                                    || lateCount.get()
                                            < reader.outcomes().total().late()
                            ? new SourcePoint(first.partition(), reader.nextOffset(), reader.watermarkNanos())
                            : first;
                });
    }

    private PartitionWatermark createWatermark(SourcePoint point) {
        var watermark = new PartitionWatermark(stream.table(), point.partition(), point.watermarkNanos());
        watermark.setCatalog(catalog);
        watermark.setClock(nowNanos);
        return watermark;
    }

    private static List<OffsetRange> listRanges(SourcePoint start, long endOffset) {
        List<OffsetRange> ranges = new ArrayList<>(Collections.nCopies(start.partition(), new OffsetRange(0, 0)));
        ranges.add(new OffsetRange(start.offset(), endOffset));
        return ranges;
    }
}
