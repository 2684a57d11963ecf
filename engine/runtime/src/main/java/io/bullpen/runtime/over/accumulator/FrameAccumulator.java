package io.bullpen.runtime.over.accumulator;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.history.RunCursor;
import io.bullpen.runtime.state.ExactSum;
import java.util.function.Supplier;

/** The aggregate of one key's current frame. Values leave in the order in which they entered. */
public abstract class FrameAccumulator {
    /** An estimate of the size of an accumulator's own object. */
    static final int OBJECT_BYTES = 56;

    public static Supplier<FrameAccumulator> createFactory(OverCall call, ArgumentValues argument) {
        AggregateFunction function = call.aggregate().function();
        boolean unbounded = call.frame().preceding() == Frame.UNBOUNDED;
        SqlType type = argument.getType();
        ExactSum scratch = new ExactSum();
        return () -> switch (function) {
            case COUNT -> new NumericAccumulators.Count();
            case SUM, AVG ->
                type.kind() == TypeKind.DOUBLE
                        ? new NumericAccumulators.DoubleSum(function)
                        : new NumericAccumulators.IntegerSum(function, type.scale());
            case VAR_POP, VAR_SAMP -> new NumericAccumulators.Variance(function, type, scratch);
            case EMA -> new NumericAccumulators.ExponentialAverage(call.alpha());
            case MIN, MAX, FIRST_VALUE ->
                unbounded ? new RunningSelection(function, argument) : new MonotonicDeque(function, argument);
            case COUNT_DISTINCT -> new DistinctCounter(argument, unbounded);
            case LAST_VALUE, LAG -> throw new IllegalStateException(function + " has no accumulator");
        };
    }

    /** Is {@link #addValue} for the value at a {@code position} of {@code cursor}, which may be NULL. */
    public final void addPosition(RunCursor cursor, int position, int sign) {
        if (!cursor.isNull(position)) {
            addValue(cursor.getHighWord(position), cursor.getWord(position), sign);
        } else if (sign > 0) {
            addNull();
        }
    }

    public abstract void writeResult(Vector target, int row);

    public long getRetainedBytes() {
        return OBJECT_BYTES;
    }

    /** Adds a value that is not NULL if {@code sign} is 1, and removes the oldest, which it equals, if it is -1. */
    abstract void addValue(long high, long low, int sign);

    void addNull() {}

    /** An accumulator that can also serve an unbounded frame, which cannot be rebuilt from the history. */
    public abstract static class Persistent extends FrameAccumulator {
        /** Writes the state. Unless {@code complete}, it may omit what the previous call wrote. */
        public abstract void writeState(ByteWriter target, boolean complete);

        public abstract void readState(ByteReader source);

        /** Adds the complete state of an accumulator that saw only later rows. */
        public abstract void appendState(ByteReader source);
    }
}
