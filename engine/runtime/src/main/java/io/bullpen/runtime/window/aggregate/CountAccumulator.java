package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.tile.TileColumn;
import io.bullpen.runtime.window.aggregate.WordUpdate.Operand;
import io.bullpen.runtime.window.aggregate.WordUpdate.WordFunction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the rows in which the argument is not NULL, or all rows if there is no argument. */
final class CountAccumulator implements Accumulator {
    private final @Nullable Expression argument;
    private final GroupStore store;
    private final int offset;
    private final WordUpdate rowUpdate;
    private final WordUpdate countUpdate;

    CountAccumulator(@Nullable Expression argument, GroupStore store) {
        this.argument = argument;
        this.store = store;
        offset = store.reserveWords(0);
        rowUpdate = new WordUpdate(offset, null, WordFunction.of(getClass(), "addRow", Operand.STATE_0));
        countUpdate =
                new WordUpdate(offset, null, WordFunction.of(getClass(), "addCount", Operand.STATE_0, Operand.INPUT_0));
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
        return kind == InputKind.VALUES ? rowUpdate : countUpdate;
    }

    @Override
    public GroupedRows reduceRuns(TileColumn[] inputs, MaskedRuns runs) {
        for (int run = 0; run < runs.size(); run++) {
            store.setWord(runs.getGroup(run), offset, getCount(runs.getGroup(run)) + runs.countRows(run));
        }
        return GroupedRows.NONE;
    }

    long addRow(long count) {
        return count + 1;
    }

    long addCount(long count, long addend) {
        return count + addend;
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
