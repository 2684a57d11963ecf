package io.bullpen.environment.log;

/**
 * The committed records from the requested offset to {@code nextOffset}, exclusive. They have one leader epoch.
 *
 * @param nextOffset the offset to fetch next, which skips transaction markers and aborted records
 * @param endOffset the partition's high watermark, which includes open transactions
 * @param lastLeaderEpoch the {@link ReadPosition#leaderEpoch} at {@code nextOffset}, if that is above the requested offset
 */
public record FetchedRecords(RecordCursor records, long nextOffset, long endOffset, int lastLeaderEpoch) {
    /** Describes the part of this fetch below {@code offset}. */
    public FetchedRecords truncateAt(long offset) {
        return new FetchedRecords(records, offset, endOffset, lastLeaderEpoch);
    }
}
