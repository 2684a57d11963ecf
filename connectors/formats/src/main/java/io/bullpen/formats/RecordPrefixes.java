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
        maxBytes = maxPrefixBytes + ByteWriter.COPY_PADDING_BYTES;
        array = targets[0].reserve(ByteWriter.COPY_PADDING_BYTES);
    }

    /** Starts a record with the prefix of {@code row}, and returns the index after it. */
    int copyPrefix(byte[] bytes, int start, int row) {
        return ByteWriter.copyPadded(array, offsets[row], bytes, start, offsets[row + 1] - offsets[row]);
    }

    /** Returns the index of the value's first field in the record at {@code start}, if it has the prefix of {@code row}. */
    int getValueStart(int start, int row) {
        return start + ByteReader.getInt(array, offsets[row]);
    }
}
