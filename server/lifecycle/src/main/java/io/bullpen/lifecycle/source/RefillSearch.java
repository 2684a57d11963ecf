package io.bullpen.lifecycle.source;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Finds where the new records of a restored partition begin, which its leader epochs do not show. Each row that was accepted below
 * {@code readPoint} has raised the watermark, so a row there that would raise it further is not the one that was read.
 *
 * @param readPoint the highest offset and the highest watermark that the marks have for the partition
 */
record RefillSearch(LogService log, Executor executor, StreamEntry stream, SourcePoint readPoint) {
    private static final int PROBED_OFFSET_COUNT = 100;

    /** Returns the first offset of {@code range} that is known to be replaced, or else its end. */
    CompletableFuture<Long> findFirstOffset(OffsetRange range) {
        long endOffset = Math.min(range.end(), readPoint.offset());
        if (endOffset <= range.start()) {
            return CompletableFuture.completedFuture(range.end());
        }
        long probeOffset = Math.max(range.start(), endOffset - PROBED_OFFSET_COUNT);
        return probeOffsets(new OffsetRange(probeOffset, endOffset))
                .thenCompose(replaced -> replaced.isPresent()
                        ? searchOffsets(range.start(), probeOffset, replaced.getAsLong())
                        : CompletableFuture.completedFuture(range.end()));
    }

    /** Returns {@code replacedOffset}, unless a binary search finds a lower one in {@code [startOffset, endOffset)}. */
    private CompletableFuture<Long> searchOffsets(long startOffset, long endOffset, long replacedOffset) {
        if (startOffset >= endOffset) {
            return CompletableFuture.completedFuture(replacedOffset);
        }
        long middleOffset = startOffset + (endOffset - startOffset) / 2;
        long probeOffset = skipBoundedOffsets(middleOffset);
        if (probeOffset >= endOffset) {
            return searchOffsets(startOffset, middleOffset, replacedOffset);
        }
        OffsetRange probed = new OffsetRange(probeOffset, Math.min(probeOffset + PROBED_OFFSET_COUNT, endOffset));
        return probeOffsets(probed)
                .thenCompose(replaced -> replaced.isPresent()
                        ? searchOffsets(startOffset, middleOffset, replaced.getAsLong())
                        : searchOffsets(probed.end(), endOffset, replacedOffset));
    }

    /** Returns the offset from which all rows of {@code probed} are above the watermark. A refill is a suffix, so one such row among older ones is none. */
    private CompletableFuture<OptionalLong> probeOffsets(OffsetRange probed) {
        List<OffsetRange> ranges = new ArrayList<>(Collections.nCopies(readPoint.partition(), new OffsetRange(0, 0)));
        ranges.add(probed);
        List<Long> newerOffsets = new ArrayList<>();
        TopicScanner.Visitor visitor = (_, record, kind, classifier) -> {
            long offset = record.getOffset();
            if (kind != RecordClassifier.Kind.ROW || findCoveringBound(offset).isPresent()) {
                return;
            }
            long timeNanos = stream.getClockLeads(readPoint.partition())
                    .findLead(offset)
                    .subtractFrom(classifier.computeCappedNanos(kind));
            if (timeNanos > readPoint.watermarkNanos() + stream.table().latenessNanos()) {
                newerOffsets.add(offset);
            } else {
                newerOffsets.clear();
            }
        };
        return TopicScanner.scanRanges(log, executor, stream, ranges, visitor)
                .thenApply(_ -> newerOffsets.stream().mapToLong(Long::longValue).findFirst());
    }

    private long skipBoundedOffsets(long offset) {
        long nextOffset = offset;
        for (var bound = findCoveringBound(offset); bound.isPresent(); bound = findCoveringBound(nextOffset)) {
            nextOffset = bound.get().offsets().end();
        }
        return nextOffset;
    }

    /** A record that a bound has rejected has not raised the watermark, so its time proves nothing. */
    private Optional<ArrivalBound> findCoveringBound(long offset) {
        return stream.getArrivalBounds(readPoint.partition())
                .findBoundFrom(offset)
                .filter(bound -> bound.offsets().contains(offset));
    }
}
