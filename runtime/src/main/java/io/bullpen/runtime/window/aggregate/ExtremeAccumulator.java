package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import java.util.List;

/** MIN or MAX. The one header word says whether there is a value. */
final class ExtremeAccumulator extends SelectingAccumulator {
    private static final long PRESENT = 0;

    private final Expression argument;

    /** All ones for MIN, so that after an XOR with it the largest word is selected. */
    private final long orderMask;

    ExtremeAccumulator(AggregateFunction function, Expression argument, GroupStore store) {
        super(argument.type(), store, 1);
        this.argument = argument;
        orderMask = function == AggregateFunction.MIN ? -1 : 0;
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
    public void addValues(Vector[] inputs, int[] groups, int rowCount) {
        if (inputs[0].isPlain() && value.isSingleWord() && argument.type().kind() != TypeKind.DOUBLE) {
            addPlainIntegers(inputs[0].getWords(), groups, rowCount);
        } else {
            addAnyValues(inputs[0], groups, rowCount);
        }
    }

    @Override
    public void writePartials(int[] groups, int rowCount, Vector[] partials) {
        writeValues(groups, rowCount, partials[0]);
    }

    /** Has no branch on the data, because a new extreme is unpredictable in a group of a few rows. */
    private void addPlainIntegers(long[] words, int[] groups, int rowCount) {
        long[] state = store.getWords();
        int stride = store.getStride();
        for (int row = 0; row < rowCount; row++) {
            int index = groups[row] * stride + offset;
            long header = state[index];
            long selected = ((state[index + 1] ^ orderMask) & ~(header >> 63)) | header;
            state[index] = PRESENT;
            state[index + 1] = Math.max(selected, words[row] ^ orderMask) ^ orderMask;
        }
    }

    private void addAnyValues(Vector values, int[] groups, int rowCount) {
        long[] state = store.getWords();
        long direction = orderMask | 1;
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
