package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.state.ExactSum;
import java.util.function.Supplier;

/** The aggregate of one key's current frame. Values leave in the order in which they entered. */
abstract class FrameAccumulator {
    /** An estimate of the size of an accumulator's own object. */
    static final int OBJECT_BYTES = 56;

    /** The rows in a bounded frame, including NULLs. */
    int frameRowCount;

    static Supplier<FrameAccumulator> createFactory(OverCall call, ArgumentValues values) {
        AggregateFunction function = call.aggregate().function();
        boolean unbounded = call.frame().preceding() == Frame.UNBOUNDED;
        int scale = values.type.scale();
        ExactSum scratch = new ExactSum();
        return () -> switch (function) {
            case COUNT -> new NumericAccumulators.Count();
            case SUM, AVG ->
                values.type.kind() == TypeKind.DOUBLE
                        ? new NumericAccumulators.DoubleSum(function)
                        : new NumericAccumulators.IntegerSum(function, scale);
            case VAR_POP, VAR_SAMP -> new NumericAccumulators.Variance(function, scale, scratch);
            case EMA -> new NumericAccumulators.ExponentialAverage(call.alpha());
            case MIN, MAX, FIRST_VALUE ->
                unbounded ? new RunningSelection(function, values) : new SlidingExtreme(function, values);
            case COUNT_DISTINCT -> new DistinctCounter(values, unbounded);
            case LAST_VALUE, LAG -> throw new IllegalStateException(function + " has no accumulator");
        };
    }

    /** Adds a value that is not NULL if {@code sign} is 1, and removes the oldest, which it equals, if it is -1. */
    abstract void addValue(Vector source, int row, int sign);

    void addNull() {}

    abstract void writeResult(Vector target, int row);

    long getRetainedBytes() {
        return OBJECT_BYTES;
    }

    /** An accumulator that can serve an unbounded frame, which cannot be rebuilt from the history. */
    abstract static class Persistent extends FrameAccumulator {
        /** Writes the state. Unless {@code complete}, it may omit what the previous call wrote. */
        abstract void writeState(ByteWriter target, boolean complete);

        abstract void readState(ByteReader source);

        /** Adds the complete state of an accumulator that saw only later rows. */
        abstract void appendState(ByteReader source);
    }
}
