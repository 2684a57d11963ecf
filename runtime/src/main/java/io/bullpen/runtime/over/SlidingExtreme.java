package io.bullpen.runtime.over;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.runtime.expression.VectorRows;

/** MIN or MAX of a bounded frame, as a monotonic deque: it holds the values that no later value exceeds. */
final class SlidingExtreme extends FrameAccumulator {
    private static final int VALUE_WORDS = 2;

    private final ArgumentValues values;
    private final int direction;
    private final TypeKind kind;

    /** Pairs of a high and a low word in {@code [head, tail)}, oldest and most extreme first. */
    private long[] deque = new long[2 * VALUE_WORDS];

    private int head;
    private int tail;

    SlidingExtreme(AggregateFunction function, ArgumentValues values) {
        this.values = values;
        kind = values.type.kind();
        direction = function == AggregateFunction.MAX ? 1 : -1;
    }

    @Override
    void addValue(Vector source, int row, int sign) {
        long high = source.getHighWord(row);
        long low = source.getWords()[row];
        if (sign < 0) {
            head += deque[head] == high && deque[head + 1] == low ? VALUE_WORDS : 0;
            return;
        }
        while (tail > head && direction * compareWithLast(source, row, high, low) > 0) {
            tail -= VALUE_WORDS;
        }
        if (tail == deque.length) {
            moveToFront();
        }
        deque[tail++] = high;
        deque[tail++] = low;
    }

    @Override
    void writeResult(Vector target, int row) {
        if (head == tail) {
            target.setMark(row, Vector.NULL);
        } else {
            target.setWide(row, deque[head], deque[head + 1]);
        }
    }

    @Override
    long getRetainedBytes() {
        return OBJECT_BYTES + (long) deque.length * Long.BYTES;
    }

    private int compareWithLast(Vector source, int row, long high, long low) {
        long lastHigh = deque[tail - 2];
        long lastLow = deque[tail - 1];
        if (kind == TypeKind.VARCHAR || (kind == TypeKind.DOUBLE && low < 0)) {
            return VectorRows.compareValues(source, row, values.wrapValue(lastHigh, lastLow), 0);
        }
        // All other values are ordered like their words.
        return high == lastHigh ? Long.compareUnsigned(low, lastLow) : Long.compare(high, lastHigh);
    }

    /** Leaves at least half of the array free, so the cost per value is constant. */
    private void moveToFront() {
        long[] moved = head < deque.length / 2 ? new long[deque.length * 2] : deque;
        System.arraycopy(deque, head, moved, 0, tail - head);
        deque = moved;
        tail -= head;
        head = 0;
    }
}
