package io.bullpen.environment.log;

import java.util.List;
import java.util.OptionalLong;

/**
 * The committed records from the requested offset to {@code nextOffset}, exclusive. They have one leader epoch.
 *
 * @param nextOffset the offset to fetch next, which skips transaction markers and aborted records
 * @param endOffset the partition's high watermark, which includes open transactions
 * @param lastLeaderEpoch the {@link ReadPosition#leaderEpoch} at {@code nextOffset}, if that is above the requested offset
 * @param batches the headers of all batches that the log has returned
 */
public record FetchedRecords(
        RecordCursor records, long nextOffset, long endOffset, int lastLeaderEpoch, List<StoredBatch> batches) {
    /** Describes the part of this fetch below {@code offset}. */
    public FetchedRecords truncateAt(long offset) {
        return new FetchedRecords(records, offset, endOffset, lastLeaderEpoch, batches);
    }

    /** Returns the {@link ReadPosition#fingerprint} at {@code offset}, which is unknown if its batch is absent or compacted. */
    public long findFingerprint(long offset) {
        for (StoredBatch batch : batches.reversed()) {
            OffsetRange offsets = batch.offsets();
            if (offsets.contains(offset - 1) && offsets.start() + batch.recordCount() == offsets.end()) {
                return batch.fingerprint();
            }
        }
        return ReadPosition.UNKNOWN_FINGERPRINT;
    }

    public long countStoredBytes() {
        return batches.stream().mapToLong(StoredBatch::byteCount).sum();
    }

    /**
     * Returns an offset above all those from {@code requestedOffset} on that have neither a record nor a marker, if there
     * are any. Only compaction leaves such offsets.
     */
    public OptionalLong findGapEnd(long requestedOffset) {
        OptionalLong gapEnd = OptionalLong.empty();
        long expectedOffset = requestedOffset;
        for (StoredBatch batch : batches) {
            OffsetRange offsets = batch.offsets();
            if (offsets.start() + batch.recordCount() < offsets.end()) {
                gapEnd = OptionalLong.of(offsets.end());
            } else if (offsets.start() > expectedOffset) {
                gapEnd = OptionalLong.of(offsets.start());
            }
            expectedOffset = offsets.end();
        }
        return gapEnd;
    }
}
