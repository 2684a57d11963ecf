package io.bullpen.dataflow.source;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.dataflow.archive.FallbackReader;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.PartitionFetch;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the watermark below the records of a partition that the catalog does not have yet.
 *
 * <p>A record of partition 0 is consumed only if the topic had no further partition after that record existed. The table's watermark
 * never exceeds that of partition 0. So it stays where it was when a partition was added, and the new one joins no higher.
 */
final class PartitionCountGuard {
    static final int GUARDED_PARTITION = 0;

    private final StreamEntry stream;

    /** The records below this offset precede every unknown partition. One fetch is in flight at a time. */
    private volatile long confirmedEndOffset;

    PartitionCountGuard(StreamEntry stream) {
        this.stream = stream;
    }

    /** Returns {@code fetched}, or none of its records if the topic has grown. A backlog needs only one request. */
    CompletableFuture<FetchedRecords> confirmRecords(LogReader reader, PartitionFetch request, FetchedRecords fetched) {
        if (fetched.nextOffset() <= Math.max(confirmedEndOffset, request.offset())) {
            return CompletableFuture.completedFuture(fetched);
        }
        return reader.countPartitions(stream.table().topic()).thenApply(partitionCount -> {
            if (partitionCount > stream.partitionCount()) {
                return FallbackReader.createEmptyResult(request.offset(), fetched.endOffset());
            }
            confirmedEndOffset = fetched.endOffset();
            return fetched;
        });
    }
}
