package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.Runs;

/** FIRST_VALUE or LAST_VALUE of values or partials that reach each group in event order, so it needs no positions. */
final class OrderedFirstLastAccumulator extends SelectingAccumulator {
    private final boolean first;

    OrderedFirstLastAccumulator(AggregateFunction function, Expression argument, GroupStore store) {
        super(argument, store, 0);
        first = function == AggregateFunction.FIRST_VALUE;
    }

    @Override
    WordUpdate createWordUpdate() {
        return new WordUpdate(getClass(), "storeWord", value.getOffset(), 1, presence, first);
    }

    void storeWord(long[] state, int index, long word) {
        state[index] = word;
    }

    @Override
    public boolean tryReduceRuns(Vector[] inputs, Runs runs, Vector[] partials) {
        int[] starts = runs.getStarts();
        for (int run = 0; run < runs.getCount(); run++) {
            partials[0].getWords()[run] = inputs[0].getWords()[first ? starts[run] : starts[run + 1] - 1];
        }
        return value.isSingleWord();
    }

    @Override
    boolean selectRow(Vector[] inputs, int row, int group) {
        return !(first && store.isPresent(presence, group));
    }
}
