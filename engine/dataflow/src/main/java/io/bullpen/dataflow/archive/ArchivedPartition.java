package io.bullpen.dataflow.archive;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.StoredBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * What an archive holds of one source partition, as varints.
 *
 * <pre>
 * | start offset | end offset | leader epoch | first block offset | range count | (start, length, producer ID, 1 if aborted)* |
 * </pre>
 *
 * @param startOffset the source offset below which blocks must not be read
 * @param end the position that follows the last block
 * @param firstBlockOffset the offset in the archive below which the blocks may hold truncated records
 * @param uncommittedRanges the copied records that are not known to be committed, in offset order
 */
record ArchivedPartition(
        long startOffset, ReadPosition end, long firstBlockOffset, List<UncommittedRange> uncommittedRanges) {
    static final ArchivedPartition EMPTY = createEmpty(0);

    /** Records of a transaction that is {@code aborted}, or whose marker has not been copied yet. */
    record UncommittedRange(OffsetRange offsets, long producerId, boolean aborted) {}

    static ArchivedPartition createEmpty(long firstBlockOffset) {
        return new ArchivedPartition(0, new ReadPosition(0, ReadPosition.UNKNOWN_EPOCH), firstBlockOffset, List.of());
    }

    static ArchivedPartition decodePartition(ByteReader source) {
        var partition = new ArchivedPartition(
                source.readVarint(),
                new ReadPosition(source.readVarint(), source.readVarintAsInt()),
                source.readVarint(),
                new ArrayList<>());
        for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
            long start = source.readVarint();
            partition.uncommittedRanges.add(new UncommittedRange(
                    new OffsetRange(start, start + source.readVarint()),
                    source.readVarint(),
                    source.readVarint() == 1));
        }
        return partition;
    }

    void encodePartition(ByteWriter target) {
        LongStream.of(startOffset, end.offset(), end.leaderEpoch(), firstBlockOffset, uncommittedRanges.size())
                .forEach(target::writeVarint);
        for (UncommittedRange range : uncommittedRanges) {
            OffsetRange offsets = range.offsets();
            LongStream.of(offsets.start(), offsets.end() - offsets.start(), range.producerId(), range.aborted() ? 1 : 0)
                    .forEach(target::writeVarint);
        }
    }

    /** Returns the first offset from {@code offset} on whose transaction has no copied marker, or else the end offset. */
    long findUndecidedOffset(long offset) {
        return uncommittedRanges.stream()
                .filter(range -> !range.aborted() && range.offsets().end() > offset)
                .mapToLong(range -> Math.max(offset, range.offsets().start()))
                .findFirst()
                .orElse(end.offset());
    }

    boolean hasOpenTransaction() {
        return findUndecidedOffset(0) < end.offset();
    }

    List<OffsetRange> listAbortedRanges(OffsetRange offsets) {
        return uncommittedRanges.stream()
                .filter(UncommittedRange::aborted)
                .map(UncommittedRange::offsets)
                .filter(range -> range.end() > offsets.start() && range.start() < offsets.end())
                .toList();
    }

    /** Adds the block of {@code fetched}, which answers {@code request}. */
    ArchivedPartition withBlock(PartitionFetch request, FetchedRecords fetched) {
        // The markers of the open transactions may lie among skipped offsets.
        ArchivedPartition earlier =
                request.offset() > end.offset() && hasOpenTransaction() ? withoutOffsetsBelow(end.offset()) : this;
        List<UncommittedRange> ranges = new ArrayList<>(earlier.uncommittedRanges);
        for (StoredBatch batch : fetched.batches()) {
            OffsetRange offsets = new OffsetRange(
                    Math.max(batch.offsets().start(), request.offset()),
                    Math.min(batch.offsets().end(), fetched.nextOffset()));
            if (offsets.start() >= offsets.end()) {
                continue;
            }
            Predicate<UncommittedRange> isOpen = range -> !range.aborted() && range.producerId() == batch.producerId();
            if (batch.kind() == StoredBatch.Kind.COMMIT_MARKER) {
                ranges.removeIf(isOpen);
            } else if (batch.kind() == StoredBatch.Kind.ABORT_MARKER) {
                ranges.replaceAll(range -> isOpen.test(range)
                        ? new UncommittedRange(range.offsets(), range.producerId(), /* aborted= */ true)
                        : range);
            } else if (batch.kind() == StoredBatch.Kind.TRANSACTIONAL && request.includesUncommitted()) {
                ranges.add(new UncommittedRange(offsets, batch.producerId(), /* aborted= */ false));
            }
        }
        return new ArchivedPartition(
                earlier.startOffset,
                new ReadPosition(fetched.nextOffset(), fetched.lastLeaderEpoch()),
                firstBlockOffset,
                ranges);
    }

    ArchivedPartition withoutOffsetsBelow(long offset) {
        return new ArchivedPartition(
                Math.max(startOffset, offset),
                end,
                firstBlockOffset,
                uncommittedRanges.stream()
                        .filter(range -> range.offsets().end() > offset)
                        .toList());
    }
}
