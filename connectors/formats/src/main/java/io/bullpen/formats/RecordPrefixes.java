package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;

/**
 * The encoded keys and leading columns of the rows of one batch, which several queries complete with columns of their
 * own. A prefix has the layout of a record, except that the value's length is unspecified and that the body
 * length field holds the offset of the value's first field.
 */
public final class RecordPrefixes {
    /** Up to this length, copying a fixed number of words is faster than a call. */
    private static final int SHORT_BYTES = 4 * Long.BYTES;

    final ByteWriter[] targets = {new ByteWriter()};

    /** A bound on the bytes that {@link #copyPrefix} writes. */
    int maxBytes;

    private final int[] offsets = new int[Vector.BATCH_CAPACITY + 1];
    private byte[] array = {};

    void beginBatch() {
        targets[0].setLength(0);
        maxBytes = 0;
    }

    /** Returns {@code end}. */
    int finishPrefix(byte[] bytes, int start, int valueStart, int end, int row) {
        ByteWriter.putInt(bytes, start, valueStart - start);
        offsets[row + 1] = end;
        return end;
    }

    void finishBatch(int maxPrefixBytes) {
        maxBytes = Math.max(maxPrefixBytes, SHORT_BYTES);
        array = targets[0].reserve(SHORT_BYTES);
    }

    /** Starts a record with the prefix of {@code row}, and returns the index after it. */
    int copyPrefix(byte[] bytes, int start, int row) {
        byte[] source = array;
        int offset = offsets[row];
        int length = offsets[row + 1] - offset;
        if (length > SHORT_BYTES) {
            System.arraycopy(source, offset, bytes, start, length);
        } else {
            ByteWriter.putLong(bytes, start + 24, ByteReader.getLong(source, offset + 24));
            ByteWriter.putLong(bytes, start, ByteReader.getLong(source, offset));
            // The two outer words imply the range checks of these.
            ByteWriter.putLong(bytes, start + 8, ByteReader.getLong(source, offset + 8));
            ByteWriter.putLong(bytes, start + 16, ByteReader.getLong(source, offset + 16));
        }
        return start + length;
    }

    /** Returns the index of the value's first field in the record at {@code start}, if it has the prefix of {@code row}. */
    int getValueStart(int start, int row) {
        return start + ByteReader.getInt(array, offsets[row]);
    }
}
