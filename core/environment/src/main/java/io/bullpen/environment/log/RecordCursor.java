package io.bullpen.environment.log;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.RecordValues;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Iterates over records in offset order. The bytes of a record are valid until the cursor advances. */
public interface RecordCursor {
    /** The header in which a producer's heartbeat declares a watermark. It is the only header that the engine reads. */
    String HEARTBEAT_HEADER = "bullpen.watermark";

    /** {@code opener} returns a cursor for the calling thread, which is valid until that thread opens another. */
    record Batch(long firstOffset, Supplier<RecordCursor> opener) {}

    /** A batch as the log stores it, which {@link LogService#openEncodedBatch} reads. {@code endOffset} is exclusive. */
    record EncodedBatch(long endOffset, ByteSlice bytes) {}

    /** Moves to the next record, and returns false if there is none. */
    boolean advance();

    /** Is {@link #advance}, but skips the records below {@code offset}. */
    default boolean advanceTo(long offset) {
        while (advance()) {
            if (getOffset() >= offset) {
                return true;
            }
        }
        return false;
    }

    /** Returns the parts of all records that can be read independently, or nothing if they cannot be divided. */
    default List<Batch> listBatches() {
        return List.of();
    }

    /** Returns the batch at which {@link #advance} has failed because this process may not decompress so many bytes. */
    default Optional<EncodedBatch> findOversizedBatch() {
        return Optional.empty();
    }

    long getOffset();

    long getTimestampMillis();

    /** Returns false if the producer has left the timestamp unset, which clients send as -1 or 0. */
    static boolean isTimestampSet(long timestampMillis) {
        return timestampMillis > 0;
    }

    default boolean hasTimestamp() {
        return isTimestampSet(getTimestampMillis());
    }

    /** Returns true if the timestamp is known to be the broker's, and not the producer's. */
    default boolean hasLogAppendTime() {
        return false;
    }

    /** Returns the array that holds the value. */
    byte[] getValueArray();

    int getValueOffset();

    /** Returns -1 for a null value. */
    int getValueLength();

    /**
     * Makes {@code values} those of the current record and of any number of its successors, at most {@code maxCount} in
     * all. Their bytes are valid until the cursor advances beyond them.
     */
    default void peekValues(RecordValues values, int maxCount) {
        values.reset(getValueArray());
        values.addValue(getValueOffset(), getValueLength());
    }

    /**
     * Counts the records from the current one on, up to {@code maxCount} of those of the last {@link #peekValues}, that have
     * consecutive offsets and values of at most {@code maxValueBytes}. Writes their {@link #getTimestampMillis} to {@code timestampsMillis}.
     */
    default int peekConsecutiveRecords(int maxCount, int maxValueBytes, long[] timestampsMillis) {
        long firstOffset = getOffset();
        int count = 0;
        while (count < maxCount
                && Integer.compareUnsigned(getValueLength(), maxValueBytes) <= 0
                && getOffset() == firstOffset + count) {
            timestampsMillis[count] = getTimestampMillis();
            if (++count < maxCount) {
                advance();
            }
        }
        rewind(Math.clamp(maxCount - 1L, 0, count));
        return count;
    }

    @Nullable
    ByteSlice getKey();

    /** Returns the value of the last header called {@code name}, or null. */
    @Nullable
    ByteSlice findHeader(String name);

    /** Returns the last value of each header, in the order of their names, without those that are null. */
    SortedMap<String, ByteSlice> listHeaders();

    /** Moves back by {@code count} records, which must stay among those of the last {@link #peekValues}. */
    default void rewind(int count) {
        Objects.checkIndex(count, 1);
    }

    default @Nullable ByteSlice getValue() {
        return getValueLength() < 0 ? null : new ByteSlice(getValueArray(), getValueOffset(), getValueLength());
    }
}
