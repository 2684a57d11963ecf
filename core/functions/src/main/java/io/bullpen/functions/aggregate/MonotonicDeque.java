package io.bullpen.functions.aggregate;

import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** A selection in a bounded frame. It retains the rows that no later one supersedes, so the oldest has the result. */
final class MonotonicDeque extends RowSelector {
    private final int wordsPerRow;

    /** The range {@code [start, end)} has the high and the low word of each argument of each row. */
    private long[] words = LongArrays.EMPTY_ARRAY;

    private int start;
    private int end;

    MonotonicDeque(StateContext context, int direction) {
        super(context, direction);
        wordsPerRow = 2 * context.domains().size();
    }

    @Override
    public void addRow(ArgumentRow row) {
        while (end > start
                && supersedesRow(
                        row, words[end - wordsPerRow], words[end - wordsPerRow + 1], words[end - 2], words[end - 1])) {
            end -= wordsPerRow;
        }
        if (end == words.length) {
            int length = end - start;
            long[] moved = start > length ? words : new long[2 * (length + wordsPerRow)];
            System.arraycopy(words, start, moved, 0, length);
            words = moved;
            start = 0;
            end = length;
        }
        words[end++] = row.high;
        words[end++] = row.low;
        if (keys != null) {
            words[end++] = row.secondHigh;
            words[end++] = row.secondLow;
        }
    }

    @Override
    public void removeRow(ArgumentRow row) {
        if (words[start] == row.high
                && words[start + 1] == row.low
                && (keys == null || (words[start + 2] == row.secondHigh && words[start + 3] == row.secondLow))) {
            start += wordsPerRow;
        }
    }

    @Override
    void writeValue(Vector target, int row) {
        if (start == end) {
            target.setMark(row, Vector.NULL);
        } else {
            target.setWide(row, words[start], words[start + 1]);
        }
    }

    @Override
    public long getRetainedBytes() {
        return OBJECT_BYTES + (long) words.length * Long.BYTES;
    }
}
