package io.bullpen.dataflow.archive;

import io.bullpen.catalog.StoredFormat;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the archived blocks of one source partition. It is fastest for increasing offsets. */
final class BlockScanner {
    private static final int FETCH_BYTES = 256 << 10;
    private static final int FETCH_WAIT_MILLIS = 100;

    private final LogReader reader;
    private final LogPartition partition;
    private final OffsetRange storedOffsets;
    private final String key;
    private final Deque<ArchiveBlock> blocks = new ArrayDeque<>();
    private ByteWriter partialBlock = new ByteWriter();
    private long nextOffset;
    private long lastSourceOffset;

    /** {@code archiveOffsets} are those of each partition of {@code topic}. Blocks below {@code firstBlockOffset} are skipped. */
    BlockScanner(
            LogReader reader,
            ArchiveTopic topic,
            List<OffsetRange> archiveOffsets,
            int sourcePartition,
            long firstBlockOffset) {
        this.reader = reader;
        partition = topic.getBlockPartition(sourcePartition);
        OffsetRange stored = archiveOffsets.get(partition.index());
        storedOffsets = new OffsetRange(Math.max(stored.start(), firstBlockOffset), stored.end());
        key = Integer.toString(sourcePartition);
        nextOffset = storedOffsets.start();
    }

    /** Returns the block that contains {@code sourceOffset}. */
    CompletableFuture<Optional<ArchiveBlock>> findBlock(long sourceOffset) {
        if (sourceOffset < lastSourceOffset) {
            blocks.clear();
            partialBlock.setLength(0);
            nextOffset = storedOffsets.start();
        }
        lastSourceOffset = sourceOffset;
        CompletableFuture<Optional<ArchiveBlock>> result = new CompletableFuture<>();
        continueSearch(result);
        return result;
    }

    private void continueSearch(CompletableFuture<Optional<ArchiveBlock>> result) {
        while (!blocks.isEmpty() && blocks.getFirst().offsets().end() <= lastSourceOffset) {
            blocks.removeFirst();
        }
        if (!blocks.isEmpty() || nextOffset >= storedOffsets.end()) {
            result.complete(Optional.ofNullable(blocks.peekFirst())
                    .filter(block -> block.offsets().contains(lastSourceOffset)));
            return;
        }
        var _ = reader.fetch(List.of(new PartitionFetch(partition, null, nextOffset, FETCH_BYTES)), FETCH_WAIT_MILLIS)
                .thenAccept(results -> decodeBlocks(results.getFirst()))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        continueSearch(result);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
    }

    private void decodeBlocks(FetchedRecords fetched) {
        RecordCursor record = fetched.records();
        while (record.advance()) {
            ByteSlice recordKey = record.getKey();
            if (recordKey != null
                    && recordKey.decodeUtf8().equals(key)
                    && StoredFormat.ARCHIVE.decodeRecord(record, partialBlock)) {
                blocks.add(ArchiveBlock.decodeBlock(partialBlock.toSlice()));
                partialBlock = new ByteWriter();
            }
        }
        nextOffset = fetched.nextOffset();
    }
}
