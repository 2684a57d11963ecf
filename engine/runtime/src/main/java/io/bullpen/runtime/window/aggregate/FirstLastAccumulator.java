package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.window.aggregate.WordUpdate.Operand;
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
    WordUpdate createWordUpdate(InputKind kind) {
        return new WordUpdate(
                getClass(),
                kind == InputKind.GROUPS ? "addStoredWord" : "addWord",
                value.getOffset(),
                presence,
                Operand.FIRST_WORD,
                Operand.SECOND_WORD,
                Operand.THIRD_WORD);
    }

    void addWord(long[] state, int index, long word, long time, long sequence) {
        addStoredWord(state, index, word, time ^ orderMask, sequence ^ orderMask);
    }

    void addStoredWord(long[] state, int index, long word, long storedTime, long storedSequence) {
        if (selectPosition(state, index + 1, storedTime, storedSequence)) {
            state[index] = word;
        }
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
