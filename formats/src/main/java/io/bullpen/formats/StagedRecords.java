package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Scratch space in which the bodies of a few records grow by one column at a time, each in a region of the same size.
 * The encoders of one thread share an instance, which then stays in the cache.
 */
public final class StagedRecords {
    static final int MAX_COUNT = 256;

    /** Only the region of a single record can be larger. */
    private static final int MAX_BYTES = 256 << 10;

    byte[] bytes = {};
    int count;
    int regionBytes;

    /** The index after each record's bytes. */
    final int[] ends = new int[MAX_COUNT];

    /** The index of the first field of each record's value. */
    final int[] valueStarts = new int[MAX_COUNT];

    /** Starts up to {@code maxCount} empty records, whose fields have at most {@code maxFieldBytes} together. */
    void beginRecords(int maxCount, int maxFieldBytes) {
        // An odd multiple of 8 spreads the regions over all sets of the cache.
        regionBytes = ((maxFieldBytes + RecordFraming.MAX_BYTES + 7) & -8) | 8;
        count = Math.clamp(MAX_BYTES / regionBytes, 1, Math.min(maxCount, MAX_COUNT));
        if (bytes.length < count * regionBytes) {
            bytes = new byte[Math.max(count * regionBytes, Math.min(2 * bytes.length, MAX_BYTES))];
        }
        for (int i = 0; i < count; i++) {
            ends[i] = i * regionBytes;
        }
    }

    void appendByte(int value) {
        for (int i = 0; i < count; i++) {
            bytes[ends[i]++] = (byte) value;
        }
    }

    /** Leaves one byte for the length of a key or value. */
    void skipLength() {
        for (int i = 0; i < count; i++) {
            ends[i]++;
        }
    }

    void finishKeys() {
        for (int i = 0; i < count; i++) {
            ends[i] = RecordFraming.insertLength(bytes, i * regionBytes, ends[i]);
        }
    }

    void beginValues() {
        skipLength();
        System.arraycopy(ends, 0, valueStarts, 0, count);
    }

    /** Appends record i to the target of the row {@code rows[first + i]}. */
    void appendRecords(int[] rows, int first, int @Nullable [] partitions, ByteWriter[] targets) {
        for (int i = 0; i < count; i++) {
            ByteWriter target = targets[partitions == null ? 0 : partitions[rows[first + i]]];
            int start = i * regionBytes;
            int length = ends[i] - start;
            byte[] array = target.reserve(length + RecordFraming.MAX_BYTES);
            int bodyStart = target.getLength() + Integer.BYTES;
            System.arraycopy(bytes, start, array, bodyStart, length);
            target.setLength(RecordFraming.finishRecord(
                    array, bodyStart, bodyStart + valueStarts[i] - start, bodyStart + length));
        }
    }
}
