package io.bullpen.environment.log;

/**
 * The header of a record batch, which can also be aborted or a transaction marker.
 *
 * @param recordCount less than the number of {@code offsets} after compaction
 * @param byteCount the size in the log, after compression
 * @param producerId relates the batches of a transaction to its marker, which is the producer's next one
 * @param fingerprint from {@link #computeFingerprint}, or {@link ReadPosition#UNKNOWN_FINGERPRINT}
 */
public record StoredBatch(
        OffsetRange offsets, int recordCount, int byteCount, Kind kind, long producerId, long fingerprint) {
    /** Includes {@code byteCount}, so that a later fetch can request exactly that batch. */
    public static long computeFingerprint(int byteCount, int checksum) {
        return ((long) byteCount << Integer.SIZE) | Integer.toUnsignedLong(checksum);
    }

    static int extractByteCount(long fingerprint) {
        return (int) (fingerprint >>> Integer.SIZE);
    }

    /** What a batch contains. */
    public enum Kind {
        NON_TRANSACTIONAL,
        TRANSACTIONAL,
        COMMIT_MARKER,
        ABORT_MARKER
    }
}
