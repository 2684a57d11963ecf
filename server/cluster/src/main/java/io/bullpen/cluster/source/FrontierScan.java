package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.ReadFrontier;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.dataflow.archive.ArchiveTopic;
import io.bullpen.dataflow.archive.FallbackReader;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offset of one partition from which no committed output depends on a record, while no reader can report it. A failed
 * reader may have consumed records beyond its committed offset, and only their watermark shows which.
 */
final class FrontierScan {
    private static final int OFFSETS_PER_SCAN = 1 << 14;

    private final LogService log;
    private final Executor executor;
    private final Namespace namespace;
    private final StreamEntry stream;
    private final int partition;
    private final long releasedNanos;
    private final PartitionWatermark watermark;

    /** The dataflow whose checkpoint has the highest offset. */
    private final @Nullable DataflowEntry startDataflow;

    private long nextOffset;

    FrontierScan(LogService log, Executor executor, Namespace namespace, Catalog catalog, String table, int partition) {
        this.log = log;
        this.executor = executor;
        this.namespace = namespace;
        this.partition = partition;
        stream = catalog.getStream(table);
        releasedNanos = ReadFrontier.of(catalog, table, partition).releasedNanos();
        startDataflow = catalog.listDataflows(table).stream()
                .max(Comparator.comparingLong(
                        dataflow -> getReplayPoint(dataflow, table, partition).offset()))
                .orElse(null);
        SourcePoint start = startDataflow == null
                ? new SourcePoint(partition, 0, Long.MIN_VALUE)
                : getReplayPoint(startDataflow, table, partition);
        nextOffset = start.offset();
        watermark = new PartitionWatermark(stream.table(), partition, start.watermarkNanos());
        watermark.setCatalog(catalog);
        // The catalog decides every record below the frontier, so the clock has no effect.
        watermark.setClock(0);
    }

    /** Returns the first point whose watermark reaches {@link ReadFrontier#releasedNanos}, or the last one up to {@code endOffset}. */
    CompletableFuture<SourcePoint> findPoint(long endOffset) {
        long startOffset = nextOffset;
        watermark.applyAdvances(startOffset);
        if (watermark.getNanos() >= releasedNanos || startOffset >= endOffset) {
            return CompletableFuture.completedFuture(new SourcePoint(partition, startOffset, watermark.getNanos()));
        }
        List<OffsetRange> ranges = new ArrayList<>(Collections.nCopies(partition, new OffsetRange(0, 0)));
        ranges.add(new OffsetRange(startOffset, Math.min(endOffset, startOffset + OFFSETS_PER_SCAN)));
        TopicScanner.Visitor visitor = (_, record, kind, classifier) -> {
            if (tryAdvanceTo(record.getOffset())) {
                var _ = watermark.applyRecord(kind, record, classifier);
                nextOffset++;
            }
        };
        return TopicScanner.scanRanges(
                        log, openReader(), executor, stream, ranges, TopicScanner.createColumns(stream), visitor)
                .thenApply(reachedOffsets -> reachedOffsets.get(partition))
                .exceptionallyCompose(this::skipLostRecords)
                .thenCompose(reachedOffset -> findPoint(
                        tryAdvanceTo(reachedOffset) && reachedOffset > startOffset ? endOffset : startOffset));
    }

    /**
     * Returns the first retained offset if retention has caused {@code failure}. Omitting records can only lower the watermark,
     * so the scan still ends after every record on which output depends.
     */
    private CompletableFuture<Long> skipLostRecords(Throwable failure) {
        if (!LogException.isDataMissing(failure)) {
            return CompletableFuture.failedFuture(failure);
        }
        return log.listAvailableOffsets(stream.table().topic()).thenCompose(retained -> {
            OffsetRange range = retained.get(partition);
            return range != null && range.start() > nextOffset
                    ? CompletableFuture.completedFuture(range.start())
                    : CompletableFuture.failedFuture(failure);
        });
    }

    private LogReader openReader() {
        return startDataflow == null
                ? log.openReader()
                : new FallbackReader(
                        log,
                        new ArchiveTopic(namespace.getArchiveTopic(startDataflow.getArchiveId())),
                        startDataflow.getArchiveInput(stream.table().name()));
    }

    private static SourcePoint getReplayPoint(DataflowEntry dataflow, String table, int partition) {
        return SourcePoint.selectPoint(
                dataflow.proposeGeneration().recovery().checkpoint().replayPoints(),
                dataflow.getInput(table).toPartitionId(partition));
    }

    /** Returns false if the watermark reaches {@code releasedNanos} before the record at {@code offset}. */
    private boolean tryAdvanceTo(long offset) {
        if (watermark.getNanos() < releasedNanos) {
            nextOffset = offset;
            watermark.applyAdvances(offset);
        }
        return watermark.getNanos() < releasedNanos;
    }
}
