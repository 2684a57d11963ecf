package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.tile.TileColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An associative aggregate of each group, which is also commutative unless its input is ordered. Marked rows are skipped.
 *
 * <p>A batch is added in three phases: {@link #prepareBatch}, the {@link WordUpdate} in a loop that all accumulators
 * share, and then the method for its {@link InputKind}, which adds whatever the word update has not.
 */
interface Accumulator {
    /** Returns the partial columns. Their names are suffixes for the name of a call. */
    List<ColumnReference> getPartialColumns();

    /** Returns the expressions whose values {@link #addValues} takes. */
    List<Expression> getInputs();

    /** Chooses a representation that can hold a batch of values or partials, whose first column is {@code values}. */
    default void prepareBatch(Vector values) {}

    /** Returns what a generated loop applies to each row in the current representation, if there is one. */
    default @Nullable WordUpdate findWordUpdate(InputKind kind) {
        return null;
    }

    default void addValues(Vector[] inputs, GroupedRows batch) {}

    /**
     * Adds the values of long runs as far as it can without listing them, and returns the rows that must still be added one by one.
     * {@code runs} skips the rows in which the first input is marked.
     */
    default GroupedRows reduceRuns(TileColumn[] inputs, MaskedRuns runs) {
        return runs.listRows();
    }

    default void addPartials(Vector[] partials, GroupedRows batch) {
        addValues(partials, batch);
    }

    /** Writes the state of {@code groups[i]} to row i of {@code partials}, which are empty. */
    void writePartials(int[] groups, int rowCount, Vector[] partials);

    /** Removes the state that {@code groups} hold outside the {@link GroupStore}. */
    default void removeObjects(int[] groups, int groupCount) {}

    /** Discards the state of all groups outside the {@link GroupStore}, and frees its memory. */
    default void releaseMemory() {}

    /** Returns the size of the state outside the {@link GroupStore}. */
    default long getRetainedBytes() {
        return 0;
    }
}
