package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.Runs;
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
    public WordUpdate findWordUpdate(InputKind kind) {
        return switch (kind) {
            case VALUES -> new WordUpdate(getClass(), "addRow", offset, 0, null);
            case PARTIALS -> new WordUpdate(getClass(), "addCount", offset, 1, null);
        };
    }

    void addRow(long[] state, int index) {
        state[index]++;
    }

    void addCount(long[] state, int index, long count) {
        state[index] += count;
    }

    @Override
    public boolean tryReduceRuns(Vector[] inputs, Runs runs, Vector[] partials) {
        int[] starts = runs.getStarts();
        for (int run = 0; run < runs.getCount(); run++) {
            partials[0].getWords()[run] = (long) starts[run + 1] - starts[run];
        }
        return true;
    }

    @Override
    public void writePartials(int[] groups, int rowCount, Vector[] partials) {
        writeCounts(groups, rowCount, partials[0]);
    }

    void writeCounts(int[] groups, int rowCount, Vector target) {
        store.gatherWords(offset, groups, rowCount, target);
    }

    long getCount(int group) {
        return store.getWord(group, offset);
    }
}
