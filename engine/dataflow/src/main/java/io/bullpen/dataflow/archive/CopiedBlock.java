package io.bullpen.dataflow.archive;

import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.PartitionFetch;

/** The {@code block} that was copied from the answer to {@code request}. The cursor of {@code fetched} is consumed. */
record CopiedBlock(PartitionFetch request, FetchedRecords fetched, ArchiveBlock block) {
    /** An estimate for the objects of one block. */
    private static final int OVERHEAD_BYTES = 512;

    static CopiedBlock copyRecords(PartitionFetch request, FetchedRecords fetched, int maxBytes) {
        ArchiveBlock block = ArchiveBlock.copyRecords(request.offset(), fetched, maxBytes);
        return new CopiedBlock(request, fetched.truncateAt(block.offsets().end()), block);
    }

    int getPartition() {
        return request.partition().index();
    }

    long countBytes() {
        return (long) OVERHEAD_BYTES + block.records().length();
    }
}
