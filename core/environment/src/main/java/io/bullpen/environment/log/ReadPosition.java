package io.bullpen.environment.log;

import io.bullpen.data.Stored;

/**
 * How far a partition has been read. It identifies all records below {@code offset}, even if the partition is truncated and
 * grows to that offset again. A new leader changes the epoch, and a broker that is restored from a backup only the fingerprint.
 *
 * @param leaderEpoch the epoch of the leader that appended the record before {@code offset}
 * @param fingerprint the {@link StoredBatch#fingerprint} of the batch with that record
 * @param watermarkNanos the partition watermark of a source's reader at {@code offset}, or {@code Long.MIN_VALUE}
 */
public record ReadPosition(
        @Stored("offset") long offset,
        @Stored("leaderEpoch") int leaderEpoch,
        @Stored(value = "fingerprint", defaultJson = "0") long fingerprint,

        @Stored(value = "watermarkNanos", defaultJson = "-9223372036854775808")
        long watermarkNanos) {
    public static final int UNKNOWN_EPOCH = -1;
    public static final long UNKNOWN_FINGERPRINT = 0;

    public ReadPosition(long offset, int leaderEpoch) {
        this(offset, leaderEpoch, UNKNOWN_FINGERPRINT, Long.MIN_VALUE);
    }

    public static ReadPosition max(ReadPosition first, ReadPosition second) {
        return second.offset > first.offset ? second : first;
    }
}
