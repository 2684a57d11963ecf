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
import org.jspecify.annotations.Nullable;

/** The aggregate of one key's current frame. */
abstract class FrameAccumulator {
    /** An estimate of the size of an accumulator's own object. */
    static final int OBJECT_BYTES = 56;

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
                unbounded ? new RunningSelection(function, values) : new SlidingExtreme(function, values.type.kind());
            case COUNT_DISTINCT -> new DistinctCounter(values, unbounded);
            case LAST_VALUE, LAG -> throw new IllegalStateException(function + " has no accumulator");
        };
    }

    /** Requests the retained values that {@link #computeRun} reads for a bounded frame. */
    abstract void requestPositions(ArgumentValues values, int run, int[] starts);

    /** Moves the frame over the rows of {@code run}. {@code starts} is null for an unbounded frame. */
    abstract void computeRun(ArgumentValues values, int run, int @Nullable [] starts, int[] ends, Vector target);

    long getRetainedBytes() {
        return OBJECT_BYTES;
    }

    /**
     * An accumulator that takes one value at a time. Values leave in the order in which they entered. It can also serve an
     * unbounded frame, which cannot be rebuilt from the history.
     */
    abstract static class Persistent extends FrameAccumulator {
        /** The rows in a bounded frame, including NULLs. */
        private int frameRowCount;

        /** Requests the values that leave the frame during {@code run}, or all of them for a new accumulator. */
        @Override
        final void requestPositions(ArgumentValues values, int run, int[] starts) {
            int runStart = values.runs.runStarts[run];
            if (frameRowCount == 0) {
                values.requestPositions(run, starts[runStart], runStart);
            } else {
                values.requestPositions(run, runStart - frameRowCount, starts[values.runs.runStarts[run + 1] - 1]);
            }
        }

        @Override
        final void computeRun(ArgumentValues values, int run, int @Nullable [] starts, int[] ends, Vector target) {
            int runStart = values.runs.runStarts[run];
            int runEnd = values.runs.runStarts[run + 1];
            int end = starts != null && frameRowCount == 0 ? starts[runStart] : runStart;
            int start = end - frameRowCount;
            for (int row = runStart; row < runEnd; row++) {
                for (; starts != null && start < starts[row]; start++) {
                    addPosition(values, run, start, -1);
                }
                for (; end < ends[row]; end++) {
                    addPosition(values, run, end, 1);
                }
                writeResult(target, row);
            }
            frameRowCount = starts != null ? end - start : 0;
        }

        final void addPosition(ArgumentValues values, int run, int position, int sign) {
            Vector source = values.getVector(run, position);
            int row = values.getRow(run, position);
            if (source.getMark(row) == Vector.PRESENT) {
                addValue(source, row, sign);
            } else if (sign > 0) {
                addNull();
            }
        }

        /** Adds a value that is not NULL if {@code sign} is 1, and removes the oldest, which it equals, if it is -1. */
        abstract void addValue(Vector source, int row, int sign);

        void addNull() {}

        abstract void writeResult(Vector target, int row);

        /** Writes the state. Unless {@code complete}, it may omit what the previous call wrote. */
        abstract void writeState(ByteWriter target, boolean complete);

        abstract void readState(ByteReader source);

        /** Adds the complete state of an accumulator that saw only later rows. */
        abstract void appendState(ByteReader source);
    }
}
