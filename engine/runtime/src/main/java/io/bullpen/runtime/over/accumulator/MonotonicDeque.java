package io.bullpen.runtime.over.accumulator;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.runtime.over.history.ArgumentValues;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** MIN or MAX of a bounded frame of any type. It retains the values that no later one exceeds, so the oldest is the result. */
final class MonotonicDeque extends FrameAccumulator {
    private final ArgumentValues argument;
    private final int direction;
    /** The range {@code [start, end)} has the high and the low word of each value. */
    private long[] words = LongArrays.EMPTY_ARRAY;

    private int start;
    private int end;

    MonotonicDeque(AggregateFunction function, ArgumentValues argument) {
        this.argument = argument;
        direction = function == AggregateFunction.MAX ? 1 : -1;
    }

    @Override
    void addValue(long high, long low, int sign) {
        if (sign > 0) {
            appendValue(high, low);
        } else if (words[start] == high && words[start + 1] == low) {
            start += 2;
        }
    }

    @Override
    public void writeResult(Vector target, int row) {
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

    private void appendValue(long high, long low) {
        while (end > start && direction * argument.compareValues(high, low, words[end - 2], words[end - 1]) > 0) {
            end -= 2;
        }
        if (end == words.length) {
            int length = end - start;
            long[] moved = start > length ? words : new long[2 * length + 4];
            System.arraycopy(words, start, moved, 0, length);
            words = moved;
            start = 0;
            end = length;
        }
        words[end++] = high;
        words[end++] = low;
    }
}
