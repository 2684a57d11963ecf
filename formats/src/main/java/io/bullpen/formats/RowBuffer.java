package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import java.util.Arrays;

/**
 * Scratch space in which a few rows are encoded column by column. Each row has a region of its largest possible size,
 * so a value's address does not depend on the length of the previous row.
 */
final class RowBuffer {
    /** Keeps the regions of typical rows within the L1 cache. */
    static final int CAPACITY = 128;

    private static final int BYTE_LIMIT = 1 << 16;

    /** Writers store whole words, so they may change this many bytes after their output. */
    private static final int PADDING_BYTES = Long.BYTES;

    final int[] rows = new int[CAPACITY];
    final int[] maxLengths = new int[CAPACITY];
    final int[] starts = new int[CAPACITY];
    final int[] ends = new int[CAPACITY];
    int rowCount;

    private final ByteWriter storage = new ByteWriter();

    /** Starts the rows {@code selectedRows[first..first + count)}, each with a bound of {@code fixedBytes}. */
    void selectRows(int[] selectedRows, int first, int count, int fixedBytes) {
        rowCount = count;
        System.arraycopy(selectedRows, first, rows, 0, count);
        Arrays.fill(maxLengths, 0, count, fixedBytes + PADDING_BYTES);
    }

    /** Gives rows empty regions once {@link #maxLengths} is complete, and deselects those beyond the byte limit. */
    void allocateRegions() {
        int start = 0;
        for (int i = 0; i < rowCount; i++) {
            starts[i] = start;
            ends[i] = start;
            start += maxLengths[i];
            if (start > BYTE_LIMIT) {
                rowCount = i + 1;
                break;
            }
        }
        storage.reserve(start);
    }

    byte[] getBytes() {
        return storage.getArray();
    }
}
