package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the rows in which the argument is not NULL, or all rows if there is no argument. */
final class CountAccumulator implements Accumulator {
    private final @Nullable Expression argument;
    private final GroupStore store;
    private final int offset;

    CountAccumulator(@Nullable Expression argument, GroupStore store) {
        this.argument = argument;
        this.store = store;
        offset = store.reserveWords(0);
    }

    @Override
    public List<ColumnReference> getPartialColumns() {
        return List.of(new ColumnReference("#count", SqlType.BIGINT));
    }

    @Override
    public List<Expression> getInputs() {
        return argument == null ? List.of() : List.of(argument);
    }

    @Override
    public void addValues(Vector[] inputs, int[] groups, int rowCount) {
        long[] state = store.getWords();
        int stride = store.getStride();
        boolean allPresent = inputs.length == 0 || !inputs[0].hasMarks();
        for (int row = 0; row < rowCount; row++) {
            state[groups[row] * stride + offset] += allPresent || inputs[0].getMark(row) == Vector.PRESENT ? 1 : 0;
        }
    }

    @Override
    public void addPartials(Vector[] partials, int[] groups, int rowCount) {
        long[] state = store.getWords();
        int stride = store.getStride();
        long[] counts = partials[0].getWords();
        for (int row = 0; row < rowCount; row++) {
            state[groups[row] * stride + offset] += counts[row];
        }
    }

    @Override
    public void writePartials(int[] groups, int rowCount, Vector[] partials) {
        writeCounts(groups, rowCount, partials[0]);
    }

    void writeCounts(int[] groups, int rowCount, Vector target) {
        long[] counts = target.getWords();
        for (int row = 0; row < rowCount; row++) {
            counts[row] = getCount(groups[row]);
        }
    }

    long getCount(int group) {
        return store.getWords()[group * store.getStride() + offset];
    }
}
