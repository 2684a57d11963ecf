package io.bullpen.runtime.over;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.ColumnReader;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The results of one call. Those that follow from the history alone are computed when they are read. The others need an
 * accumulator per key, which must see every block.
 */
final class FrameColumn implements ColumnReader {
    final AccumulatorTable accumulators;
    private final FrameBounds bounds;
    private final OverCall call;
    private final ArgumentValues values;
    private final PrefixAggregates aggregates;
    private final Supplier<Vector> resultBuffer;

    /** The same bounded call with the earliest start. Once a key's frames agree with it, they always will. */
    private final @Nullable FrameColumn earliest;

    private @Nullable Vector current;

    FrameColumn(
            OverCall call,
            ArgumentValues values,
            PrefixAggregates aggregates,
            FrameBounds bounds,
            @Nullable FrameColumn earliest) {
        this.call = call;
        this.values = values;
        this.bounds = bounds;
        this.earliest = earliest;
        this.aggregates = aggregates;
        AggregateFunction function = call.aggregate().function();
        if ((function == AggregateFunction.SUM || function == AggregateFunction.AVG) && !bounds.isUnbounded()) {

            values.history.enableSums(values.type.kind());
        }
        accumulators = new AccumulatorTable(call, values);
        resultBuffer = values.runs.borrower.bindVector(call.aggregate().type());
    }

    void beginBlock() {
        current = needsAccumulators() ? computeResults() : null;
    }

    @Override
    public Vector read() {
        if (current == null) {
            current =
                    call.aggregate().function() == AggregateFunction.LAST_VALUE ? values.getBlock() : computeResults();
        }
        return current;
    }

    /** Never changes from true to false. Accumulators that start late are filled from the history. */
    private boolean needsAccumulators() {
        return switch (call.aggregate().function()) {
            case LAST_VALUE, LAG -> false;
            case COUNT, FIRST_VALUE -> bounds.isUnbounded();
            case SUM, AVG -> bounds.isUnbounded() || !aggregates.canSum(bounds);
            case MIN, MAX, COUNT_DISTINCT, VAR_POP, VAR_SAMP, EMA -> true;
        };
    }

    private Vector computeResults() {
        if (earliest != null && hasSameFrames(earliest, 0, values.runs.runCount)) {
            return earliest.read();
        }
        Vector result = resultBuffer.get();
        values.resetVector(result, values.runs.rowCount);
        if (needsAccumulators()) {
            accumulateRuns(result);
            return result;
        }
        switch (call.aggregate().function()) {
            case COUNT -> aggregates.computeCounts(bounds, result.getWords());
            case SUM -> aggregates.computeSums(bounds, result);
            case AVG -> aggregates.computeAverages(bounds, result);
            case LAG -> loadFirstValues(bounds.computeStarts(), call.frame().preceding(), result);
            default -> loadFirstValues(bounds.computeStarts(), 0, result);
        }
        return result;
    }

    private void accumulateRuns(Vector result) {
        KeyRuns runs = values.runs;
        // Reading another column overwrites the arrays of the bounds.
        Vector shared = earliest == null ? null : earliest.read();
        IntPredicate isShared = run -> earliest != null && hasSameFrames(earliest, run, run + 1);
        accumulators.computeRuns(
                isShared.negate(), bounds.isUnbounded() ? null : bounds.computeStarts(), bounds.getEnds(), result);
        for (int run = 0; shared != null && run < runs.runCount; run++) {
            if (isShared.test(run)) {
                accumulators.removeKey(runs.runKeyIds[run]);
                for (int row = runs.runStarts[run]; row < runs.runStarts[run + 1]; row++) {
                    ArgumentValues.copyRow(shared, row, result, row);
                }
            }
        }
    }

    private void loadFirstValues(int[] starts, long minDistance, Vector result) {
        int[] runStarts = values.runs.runStarts;
        for (int run = 0; run < values.runs.runCount; run++) {
            values.requestPositions(run, starts[runStarts[run]], starts[runStarts[run + 1] - 1] + 1);
        }
        values.loadRequested();
        int[] runsByRow = values.runs.getRunsByRow();
        for (int row = 0; row < values.runs.rowCount; row++) {
            if (row - starts[row] < minDistance) {
                result.setMark(row, Vector.NULL);
            } else {
                values.loadValue(runsByRow[row], starts[row], result, row);
            }
        }
    }

    private boolean hasSameFrames(FrameColumn other, int firstRun, int endRun) {
        for (int run = firstRun; bounds.mayBeShortened() && run < endRun; run++) {
            if (bounds.getFirstStart(run) != other.bounds.getFirstStart(run)) {
                return false;
            }
        }
        return true;
    }
}
