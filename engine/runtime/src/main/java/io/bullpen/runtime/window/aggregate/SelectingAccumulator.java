package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An aggregate whose result is one of its input values. */
abstract class SelectingAccumulator implements Accumulator {
    final Expression argument;
    final GroupStore store;
    final PresenceBit presence;
    final StoredValue value;
    private @Nullable WordUpdate update;

    SelectingAccumulator(Expression argument, GroupStore store, long initialWord) {
        this.argument = argument;
        this.store = store;
        presence = store.reservePresenceBit();
        value = new StoredValue(argument.type(), store, initialWord);
    }

    /** Returns true if the present {@code row} replaces the value of {@code group}. Only values of several words use it. */
    abstract boolean selectRow(Vector[] inputs, int row, int group);

    /** Returns the update for a value of a single word. */
    abstract WordUpdate createWordUpdate();

    @Override
    public List<ColumnReference> getPartialColumns() {
        return List.of(new ColumnReference("#value", argument.type()));
    }

    @Override
    public List<Expression> getInputs() {
        return List.of(argument);
    }

    @Override
    public final void prepareBatch(Vector values) {
        if (values.isWide()) {
            value.reserveHighWords();
        }
    }

    @Override
    public final @Nullable WordUpdate findWordUpdate(InputKind kind) {
        if (update == null) {
            update = createWordUpdate();
        }
        return value.isSingleWord() ? update : null;
    }

    @Override
    public final void addValues(Vector[] inputs, GroupedRows batch) {
        if (value.isSingleWord()) {
            return;
        }
        for (int i = 0; i < batch.size(); i++) {
            int row = batch.rows()[i];
            int group = batch.groups()[i];
            if (inputs[0].getMark(row) == Vector.PRESENT && selectRow(inputs, row, group)) {
                store.setPresent(presence, group);
                value.storeValue(group, inputs[0], row);
            }
        }
    }

    @Override
    public void writePartials(int[] groups, int rowCount, Vector[] partials) {
        writeValues(groups, rowCount, partials[0]);
    }

    final void writeValues(int[] groups, int rowCount, Vector target) {
        value.loadValues(presence, groups, rowCount, target);
    }

    @Override
    public void releaseMemory() {
        value.releaseMemory();
    }

    @Override
    public final long getRetainedBytes() {
        return value.getRetainedBytes();
    }
}
