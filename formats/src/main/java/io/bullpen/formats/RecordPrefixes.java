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

    void finishPrefix(ByteWriter target, byte[] bytes, int valueStart, int end, int row) {
        ByteWriter.putInt(bytes, target.getLength(), valueStart - target.getLength());
        target.setLength(end);
        offsets[row + 1] = end;
    }

    void finishBatch(int maxPrefixBytes) {
        maxBytes = Math.max(maxPrefixBytes, SHORT_BYTES);
        array = targets[0].reserve(SHORT_BYTES);
    }

    /** Starts a record with the prefix of {@code row}, and returns the index after it. */
    int copyPrefix(ByteWriter target, byte[] bytes, int row) {
        byte[] source = array;
        int offset = offsets[row];
        int length = offsets[row + 1] - offset;
        int start = target.getLength();
        if (length > SHORT_BYTES) {
            System.arraycopy(source, offset, bytes, start, length);
        } else {
            for (int i = 0; i < SHORT_BYTES; i += Long.BYTES) {
                ByteWriter.putLong(bytes, start + i, ByteReader.getLong(source, offset + i));
            }
        }
        return start + length;
    }

    /** Returns the index of the value's first field in the next record of {@code target}, if it has the prefix of {@code row}. */
    int getValueStart(ByteWriter target, int row) {
        return target.getLength() + ByteReader.getInt(array, offsets[row]);
    }
}
