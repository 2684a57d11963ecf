package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** MIN or MAX. The one header word says whether there is a value. */
final class ExtremeAccumulator extends SelectingAccumulator {
    private static final long PRESENT = 0;

    private final Expression argument;
    private final boolean minimum;

    ExtremeAccumulator(AggregateFunction function, Expression argument, GroupStore store) {
        super(argument.type(), store, 1, function == AggregateFunction.MIN ? Long.MAX_VALUE : Long.MIN_VALUE);
        this.argument = argument;
        minimum = function == AggregateFunction.MIN;
    }

    @Override
    public List<ColumnReference> getPartialColumns() {
        return List.of(new ColumnReference("#value", argument.type()));
    }

    @Override
    public List<Expression> getInputs() {
        return List.of(argument);
    }

    @Override
    public @Nullable WordUpdate findWordUpdate(InputKind kind) {
        return isOrderedByWord()
                ? new WordUpdate(getClass(), minimum ? "keepMinimum" : "keepMaximum", offset, 1)
                : null;
    }

    void keepMinimum(long[] state, int index, long word) {
        state[index] = PRESENT;
        state[index + 1] = Math.min(state[index + 1], word);
    }

    void keepMaximum(long[] state, int index, long word) {
        state[index] = PRESENT;
        state[index + 1] = Math.max(state[index + 1], word);
    }

    @Override
    public void addRun(Vector[] inputs, int group, int start, int end) {
        long[] words = inputs[0].getWords();
        long[] state = store.getWords();
        int index = group * store.getStride() + offset;
        // Complementing reverses the order, so the same loop finds a minimum.
        long orderMask = minimum ? -1 : 0;
        long largest = state[index + 1] ^ orderMask;
        for (int row = start; row < end; row++) {
            largest = Math.max(largest, words[row] ^ orderMask);
        }
        state[index] = PRESENT;
        state[index + 1] = largest ^ orderMask;
    }

    @Override
    public void addValues(Vector[] inputs, int[] groups, int rowCount) {
        if (!isOrderedByWord()) {
            addAnyValues(inputs[0], groups, rowCount);
        }
    }

    @Override
    public void writePartials(int[] groups, int rowCount, Vector[] partials) {
        writeValues(groups, rowCount, partials[0]);
    }

    private boolean isOrderedByWord() {
        return value.isSingleWord() && argument.type().kind() != TypeKind.DOUBLE;
    }

    private void addAnyValues(Vector values, int[] groups, int rowCount) {
        long[] state = store.getWords();
        long direction = minimum ? -1 : 1;
        for (int row = 0; row < rowCount; row++) {
            int index = groups[row] * store.getStride() + offset;
            if (values.getMark(row) == Vector.PRESENT
                    && (state[index] == ABSENT || direction * value.compareRow(values, row, groups[row]) > 0)) {
                state[index] = PRESENT;
                value.storeValue(groups[row], values, row);
            }
        }
    }
}
