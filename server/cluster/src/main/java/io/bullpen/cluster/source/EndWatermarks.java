package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lower bounds of the watermarks at the ends of one stream's partitions, from their last records. A reader stops two steps above
 * the table watermark, so an idle partition that followed the readers would admit only that many rows per advance.
 */
final class EndWatermarks {
    private static final int MIN_TAIL_OFFSETS = 32;

    /** For all partitions together, because the leader's control thread decodes the records. */
    private static final int MAX_SCAN_OFFSETS = 1 << 14;

    private final LogService log;
    private final Scope term;
    private final Map<Integer, Tail> tailsByPartition = new HashMap<>();
    private CompletableFuture<?> scan = CompletableFuture.allOf();

    private static final class Tail {
        long watermarkNanos = Long.MIN_VALUE;
        long endOffset;
        int offsetCount = MIN_TAIL_OFFSETS;

        /** The offsets that an open transaction hid from the last scan. Newer ones may always be hidden as well. */
        @Nullable
        OffsetRange hidden;
    }

    EndWatermarks(LogService log, Scope term) {
        this.log = log;
        this.term = term;
    }

    /** Returns the watermark that the reader at {@code reached} will have at the end of its partition, or a lower one. */
    long getNanos(SourcePoint reached) {
        Tail tail = tailsByPartition.get(reached.partition());
        return tail == null || tail.endOffset <= reached.offset()
                ? reached.watermarkNanos()
                : Math.max(reached.watermarkNanos(), tail.watermarkNanos);
    }

    /** Scans the last records after {@code reached}, unless a scan is in progress. A failure leaves the bounds as they are. */
    CompletableFuture<?> scanTails(Catalog catalog, StreamEntry stream, List<SourcePoint> reached) {
        if (scan.isDone() && !log.isQuotaExceeded()) {
            scan = log.listOffsets(stream.table().topic())
                    .thenComposeAsync(offsets -> scanRanges(catalog, stream, reached, offsets), term);
        }
        return scan;
    }

    private CompletableFuture<Void> scanRanges(
            Catalog catalog, StreamEntry stream, List<SourcePoint> reached, List<OffsetRange> offsets) {
        List<OffsetRange> ranges = new ArrayList<>(Collections.nCopies(offsets.size(), new OffsetRange(0, 0)));
        List<PartitionWatermark> watermarks = new ArrayList<>();
        for (SourcePoint point : reached) {
            ranges.set(point.partition(), selectRange(point, offsets.get(point.partition())));
            var watermark = new PartitionWatermark(stream.table(), point.partition(), point.watermarkNanos());
            watermark.setCatalog(catalog);
            watermark.setClock(term.getEpochNanos());
            watermarks.add(watermark);
        }
        TopicScanner.Visitor visitor = (partition, record, kind, classifier) -> {
            watermarks.get(partition).applyRecord(kind, record, classifier);
            Tail tail = getTail(partition);
            tail.watermarkNanos =
                    Math.max(tail.watermarkNanos, watermarks.get(partition).getNanos());
        };
        return TopicScanner.scanRanges(log, term, stream, ranges, visitor)
                .thenAcceptAsync(
                        scannedOffsets -> reached.forEach(point -> {
                            Tail tail = getTail(point.partition());
                            OffsetRange range = ranges.get(point.partition());
                            tail.hidden = scannedOffsets.get(point.partition()) < range.end() ? range : null;
                            // The last offsets can all be markers, or late or rejected records.
                            boolean lacksRows =
                                    range.start() > point.offset() && getNanos(point) == point.watermarkNanos();
                            int maxCount = Math.max(MIN_TAIL_OFFSETS, MAX_SCAN_OFFSETS / reached.size());
                            tail.offsetCount = lacksRows ? Math.min(4 * tail.offsetCount, maxCount) : MIN_TAIL_OFFSETS;
                        }),
                        term);
    }

    private OffsetRange selectRange(SourcePoint reached, OffsetRange retained) {
        // A truncation has removed the scanned records.
        if (getTail(reached.partition()).endOffset > retained.end()) {
            tailsByPartition.remove(reached.partition());
        }
        Tail tail = getTail(reached.partition());
        long firstOffset = Math.max(reached.offset(), retained.start());
        if (tail.hidden != null && tail.hidden.start() >= firstOffset) {
            return tail.hidden;
        }
        tail.endOffset = retained.end();
        return new OffsetRange(
                Math.min(retained.end(), Math.max(firstOffset, retained.end() - tail.offsetCount)), retained.end());
    }

    private Tail getTail(int partition) {
        return tailsByPartition.computeIfAbsent(partition, _ -> new Tail());
    }
}
