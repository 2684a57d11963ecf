package io.bullpen.lifecycle.source;

import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Searches a range of one partition for the last offset that compaction has removed, in growing segments from its end. */
final class GapScanner {
    private static final int FETCH_BYTES = 256 << 10;
    private static final int MIN_SEGMENT_OFFSETS = 1000;

    private final LogReader reader;
    private final Executor executor;
    private final LogPartition partition;
    private final OffsetRange range;
    private final CompletableFuture<Long> result = new CompletableFuture<>();
    private long remainingBytes;
    private OffsetRange segment;
    private long gapEndOffset = -1;

    /** No further segment begins once {@code maxBytes} have been read. */
    GapScanner(LogReader reader, Executor executor, LogPartition partition, OffsetRange range, long maxBytes) {
        this.reader = reader;
        this.executor = executor;
        this.partition = partition;
        this.range = range;
        remainingBytes = maxBytes;
        segment = new OffsetRange(range.end(), range.end());
    }

    /** Returns the lowest offset from which the range is known to be complete. */
    CompletableFuture<Long> findCompleteStart() {
        scanFrom(range.end());
        return result;
    }

    private void scanFrom(long offset) {
        if (offset < segment.end()) {
            fetchBatches(offset);
        } else if (gapEndOffset >= 0 || segment.start() <= range.start() || remainingBytes <= 0) {
            result.complete(Math.max(gapEndOffset, segment.start()));
        } else {
            long offsetCount = Math.max(MIN_SEGMENT_OFFSETS, range.end() - segment.start());
            segment = new OffsetRange(Math.max(range.start(), segment.start() - offsetCount), segment.start());
            fetchBatches(segment.start());
        }
    }

    private void fetchBatches(long offset) {
        var _ = reader.fetch(List.of(new PartitionFetch(partition, null, offset, FETCH_BYTES).withUncommitted()), 0)
                .thenAcceptAsync(results -> checkBatches(offset, results.getFirst()), executor)
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
    }

    private void checkBatches(long offset, FetchedRecords fetched) {
        if (fetched.nextOffset() <= offset) {
            result.complete(range.end());
            return;
        }
        gapEndOffset = fetched.findGapEnd(offset).orElse(gapEndOffset);
        remainingBytes -= fetched.countStoredBytes();
        scanFrom(fetched.nextOffset());
    }
}
