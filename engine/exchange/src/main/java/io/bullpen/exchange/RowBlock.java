package io.bullpen.exchange;

import io.bullpen.data.Vector;
import io.bullpen.runtime.StageChannel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one shard receives of one batch of another. It is immutable, so a shard of the same task gets it by reference. Any
 * other gets a {@link FrameWriter frame}.
 *
 * @param words an array for each word of {@code layout}. Reordering rows takes a pass per word, during which that one array stays in
 *     the L2 cache. Rows whose words are adjacent would need one pass, but a miss for every row.
 * @param laneStarts the first row in {@code words} of each lane, followed by the end of the last one
 * @param strings by column index; null unless the column has strings
 * @param stringByteCount this block's part of the strings that its batch brings to the receivers
 * @param lease has a reference for this block if {@code words} are pooled. Its receiver releases that.
 */
record RowBlock(
        RowLayout layout,
        long[][] words,
        int[] laneStarts,
        @Nullable BlockStrings[] strings,
        long stringByteCount,
        WordPool.@Nullable Lease lease)
        implements StageChannel.SharedRows {
    RowBlock(
            RowLayout layout,
            long[][] words,
            int[] laneStarts,
            @Nullable BlockStrings[] strings,
            long stringByteCount) {
        this(layout, words, laneStarts, strings, stringByteCount, null);
    }

    /** Ends the use of {@code words}. */
    void release() {
        if (lease != null) {
            lease.release();
        }
    }

    int getFirstRow() {
        return laneStarts[0];
    }

    int getRowCount() {
        return laneStarts[Lane.COUNT] - laneStarts[0];
    }

    BlockStrings getStrings(int columnIndex) {
        return Objects.requireNonNull(strings[columnIndex]);
    }

    /** Returns about the size that the rows would have in a frame, and at least a byte for each. */
    @Override
    public long getByteCount() {
        return (long) getRowCount() * Math.max(1, layout.computeRowBytes()) + stringByteCount;
    }

    /** Writes all rows of a column to {@code target}, which has room for them, from {@code targetStart} on. */
    void unpackColumn(int columnIndex, Vector target, int targetStart) {
        layout.getColumn(columnIndex).unpackRows(words, getFirstRow(), target, targetStart, getRowCount());
    }
}
