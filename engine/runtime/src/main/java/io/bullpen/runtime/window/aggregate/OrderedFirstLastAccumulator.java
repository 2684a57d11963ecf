package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.window.aggregate.WordUpdate.Operand;

/** FIRST_VALUE or LAST_VALUE of values or partials that reach each group in event order, so it needs no positions. */
final class OrderedFirstLastAccumulator extends SelectingAccumulator {
    private final boolean first;

    OrderedFirstLastAccumulator(AggregateFunction function, Expression argument, GroupStore store) {
        super(argument, store, 0);
        first = function == AggregateFunction.FIRST_VALUE;
    }

    @Override
    WordUpdate createWordUpdate(InputKind kind) {
        return first
                ? new WordUpdate(
                        getClass(),
                        "storeFirstWord",
                        value.getOffset(),
                        presence,
                        Operand.FIRST_WORD,
                        Operand.ABSENCE_MASK)
                : new WordUpdate(getClass(), "storeWord", value.getOffset(), presence, Operand.FIRST_WORD);
    }

    /** The word of a group without a value is 0. A branch would be mispredicted at each new group. */
    void storeFirstWord(long[] state, int index, long word, long absenceMask) {
        state[index] |= word & absenceMask;
    }

    void storeWord(long[] state, int index, long word) {
        state[index] = word;
    }

    @Override
    boolean selectRow(Vector[] inputs, int row, int group) {
        return !(first && store.isPresent(presence, group));
    }
}
