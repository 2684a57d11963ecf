package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.tile.TileColumn;
import io.bullpen.runtime.window.aggregate.WordUpdate.Operand;
import io.bullpen.runtime.window.aggregate.WordUpdate.WordFunction;

/** FIRST_VALUE or LAST_VALUE of values or partials that reach each group in event order, so it needs no positions. */
final class OrderedFirstLastAccumulator extends SelectingAccumulator {
    private final boolean first;

    OrderedFirstLastAccumulator(AggregateFunction function, Expression argument, GroupStore store) {
        super(argument, store, 0);
        first = function == AggregateFunction.FIRST_VALUE;
    }

    @Override
    WordUpdate createWordUpdate() {
        return new WordUpdate(
                value.getOffset(),
                presence,
                first
                        ? WordFunction.of(
                                getClass(), "keepFirst", Operand.STATE_0, Operand.INPUT_0, Operand.ABSENCE_MASK)
                        : WordFunction.of(getClass(), "keepLast", Operand.INPUT_0));
    }

    @Override
    public GroupedRows reduceRuns(TileColumn[] inputs, MaskedRuns runs) {
        return runs.listOuterRows(first);
    }

    /** The word of a group without a value is 0. A branch would be mispredicted at each new group. */
    long keepFirst(long selected, long word, long absenceMask) {
        return selected | (word & absenceMask);
    }

    long keepLast(long word) {
        return word;
    }

    @Override
    boolean selectRow(Vector[] inputs, int row, int group) {
        return !(first && store.isPresent(presence, group));
    }
}
