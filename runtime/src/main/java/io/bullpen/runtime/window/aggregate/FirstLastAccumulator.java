package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** FIRST_VALUE or LAST_VALUE. The two header words are the time and sequence of the value, XOR {@code orderMask}. */
final class FirstLastAccumulator extends SelectingAccumulator {
    private final Expression argument;

    /** All ones for FIRST_VALUE, so that after an XOR with it the largest position is selected. */
    private final long orderMask;

    FirstLastAccumulator(AggregateFunction function, Expression argument, GroupStore store) {
        super(argument.type(), store, 2, 0);
        this.argument = argument;
        orderMask = function == AggregateFunction.FIRST_VALUE ? -1 : 0;
    }

    @Override
    public List<ColumnReference> getPartialColumns() {
        return List.of(
                new ColumnReference("#value", argument.type()),
                new ColumnReference("#time", PhysicalOperator.TIME.type()),
                new ColumnReference("#sequence", PhysicalOperator.SEQUENCE.type()));
    }

    @Override
    public List<Expression> getInputs() {
        return List.of(argument, PhysicalOperator.TIME, PhysicalOperator.SEQUENCE);
    }

    @Override
    public @Nullable WordUpdate findWordUpdate(InputKind kind) {
        return value.isSingleWord() ? new WordUpdate(getClass(), "addWord", offset, 3) : null;
    }

    void addWord(long[] state, int index, long word, long time, long sequence) {
        if (selectPosition(state, index, time ^ orderMask, sequence ^ orderMask)) {
            state[index + 2] = word;
        }
    }

    /** A run is usually in event order. Then one of its ends has the selected time, and few rows pass the test. */
    @Override
    public void addRun(Vector[] inputs, int group, int start, int end) {
        long[] times = inputs[1].getWords();
        long threshold = Math.max(times[start] ^ orderMask, times[end - 1] ^ orderMask);
        int index = group * store.getStride() + offset;
        for (int row = findCandidate(times, threshold, start, end);
                row < end;
                row = findCandidate(times, threshold, row + 1, end)) {
            addWord(
                    store.getWords(),
                    index,
                    inputs[0].getWords()[row],
                    times[row],
                    inputs[2].getWords()[row]);
        }
    }

    @Override
    public void addValues(Vector[] inputs, int[] groups, int rowCount) {
        if (!value.isSingleWord()) {
            addAnyValues(inputs, groups, rowCount);
        }
    }

    @Override
    public void writePartials(int[] groups, int rowCount, Vector[] partials) {
        writeValues(groups, rowCount, partials[0]);
        long[] state = store.getWords();
        for (int row = 0; row < rowCount; row++) {
            int index = groups[row] * store.getStride() + offset;
            partials[1].getWords()[row] = state[index] ^ orderMask;
            partials[2].getWords()[row] = state[index + 1] ^ orderMask;
        }
    }

    /** Replaces the position columns of {@code partials}. */
    static void fillPositions(Vector[] partials, int rowCount, Position position) {
        partials[1].fillRows(rowCount, position.timeNanos());
        partials[2].fillRows(rowCount, position.sequence());
    }

    private int findCandidate(long[] times, long threshold, int start, int end) {
        int row = start;
        while (row < end && (times[row] ^ orderMask) < threshold) {
            row++;
        }
        return row;
    }

    private void addAnyValues(Vector[] inputs, int[] groups, int rowCount) {
        long[] times = inputs[1].getWords();
        long[] sequences = inputs[2].getWords();
        for (int row = 0; row < rowCount; row++) {
            int index = groups[row] * store.getStride() + offset;
            if (inputs[0].getMark(row) == Vector.PRESENT
                    && selectPosition(store.getWords(), index, times[row] ^ orderMask, sequences[row] ^ orderMask)) {
                value.storeValue(groups[row], inputs[0], row);
            }
        }
    }

    /** Stores the position and returns true if it is above the one at {@code index}. */
    private static boolean selectPosition(long[] state, int index, long time, long sequence) {
        if (time < state[index] || (time == state[index] && sequence <= state[index + 1])) {
            return false;
        }
        state[index] = time;
        state[index + 1] = sequence;
        return true;
    }
}
