package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.Runs;
import java.util.List;

/** FIRST_VALUE or LAST_VALUE of input in any order. The value's time and sequence follow it, XOR {@code orderMask}. */
final class FirstLastAccumulator extends SelectingAccumulator {
    private final int positionOffset;

    /** All ones for FIRST_VALUE, so that after an XOR with it the largest position is selected. */
    private final long orderMask;

    FirstLastAccumulator(AggregateFunction function, Expression argument, GroupStore store) {
        super(argument, store, 0);
        positionOffset = store.reserveWords(Long.MIN_VALUE, Long.MIN_VALUE);
        orderMask = function == AggregateFunction.FIRST_VALUE ? -1 : 0;
    }

    @Override
    public List<ColumnReference> getPartialColumns() {
        return List.of(
                super.getPartialColumns().getFirst(),
                new ColumnReference("#time", PhysicalOperator.TIME.type()),
                new ColumnReference("#sequence", PhysicalOperator.SEQUENCE.type()));
    }

    @Override
    public List<Expression> getInputs() {
        return List.of(argument, PhysicalOperator.TIME, PhysicalOperator.SEQUENCE);
    }

    @Override
    WordUpdate createWordUpdate() {
        return new WordUpdate(getClass(), "addWord", value.getOffset(), 3, presence);
    }

    void addWord(long[] state, int index, long word, long time, long sequence) {
        if (selectPosition(state, index + 1, time ^ orderMask, sequence ^ orderMask)) {
            state[index] = word;
        }
    }

    @Override
    public boolean tryReduceRuns(Vector[] inputs, Runs runs, Vector[] partials) {
        int[] starts = runs.getStarts();
        for (int run = 0; run < runs.getCount(); run++) {
            int row = findSelectedRow(inputs[1].getWords(), inputs[2].getWords(), starts[run], starts[run + 1]);
            for (int column = 0; column < partials.length; column++) {
                partials[column].getWords()[run] = inputs[column].getWords()[row];
            }
        }
        return value.isSingleWord();
    }

    @Override
    boolean selectRow(Vector[] inputs, int row, int group) {
        return selectPosition(
                store.getWords(),
                group * store.getStride() + positionOffset,
                inputs[1].getWords()[row] ^ orderMask,
                inputs[2].getWords()[row] ^ orderMask);
    }

    @Override
    public void writePartials(int[] groups, int rowCount, Vector[] partials) {
        super.writePartials(groups, rowCount, partials);
        long[] state = store.getWords();
        for (int row = 0; row < rowCount; row++) {
            int index = groups[row] * store.getStride() + positionOffset;
            partials[1].getWords()[row] = state[index] ^ orderMask;
            partials[2].getWords()[row] = state[index + 1] ^ orderMask;
        }
    }

    /** Replaces the position columns of {@code partials}. */
    static void fillPositions(Vector[] partials, int rowCount, Position position) {
        partials[1].fillRows(rowCount, position.timeNanos());
        partials[2].fillRows(rowCount, position.sequence());
    }

    /** A run is usually in event order, which one vectorized pass confirms. */
    private int findSelectedRow(long[] times, long[] sequences, int start, int end) {
        boolean last = orderMask == 0;
        int selected = last ? end - 1 : start;
        int othersStart = last ? start : start + 1;
        if ((times[selected] ^ orderMask)
                > ExtremeAccumulator.findMaximum(times, orderMask, othersStart, othersStart + end - start - 1)) {
            return selected;
        }
        long[] position = {times[selected] ^ orderMask, sequences[selected] ^ orderMask};
        for (int row = start; row < end; row++) {
            if (selectPosition(position, 0, times[row] ^ orderMask, sequences[row] ^ orderMask)) {
                selected = row;
            }
        }
        return selected;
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
