package io.bullpen.runtime.over.accumulator;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.runtime.over.history.ArgumentValues;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/** MIN or MAX of a bounded frame of any type. It retains the values that no later one exceeds, so the oldest is the result. */
final class MonotonicDeque extends FrameAccumulator {
    private final ArgumentValues argument;
    private final int direction;
    private final LongArrayFIFOQueue highWords = new LongArrayFIFOQueue();
    private final LongArrayFIFOQueue lowWords = new LongArrayFIFOQueue();

    MonotonicDeque(AggregateFunction function, ArgumentValues argument) {
        this.argument = argument;
        direction = function == AggregateFunction.MAX ? 1 : -1;
    }

    @Override
    void addValue(long high, long low, int sign) {
        if (sign > 0) {
            while (!lowWords.isEmpty()
                    && direction * argument.compareValues(high, low, highWords.lastLong(), lowWords.lastLong()) > 0) {
                highWords.dequeueLastLong();
                lowWords.dequeueLastLong();
            }
            highWords.enqueue(high);
            lowWords.enqueue(low);
        } else if (highWords.firstLong() == high && lowWords.firstLong() == low) {
            highWords.dequeueLong();
            lowWords.dequeueLong();
        }
    }

    @Override
    public void writeResult(Vector target, int row) {
        if (lowWords.isEmpty()) {
            target.setMark(row, Vector.NULL);
        } else {
            target.setWide(row, highWords.firstLong(), lowWords.firstLong());
        }
    }

    /** Assumes that the queues are half full. */
    @Override
    public long getRetainedBytes() {
        return 4 * (OBJECT_BYTES + (long) lowWords.size() * Long.BYTES);
    }
}
