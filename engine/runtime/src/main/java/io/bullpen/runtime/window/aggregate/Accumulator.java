package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.Runs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An associative aggregate of each group, which is also commutative unless its input is ordered. In every method, row i
 * of the vectors belongs to {@code groups[i]}. Marked rows are skipped.
 */
interface Accumulator {
    /** Returns the partial columns. Their names are suffixes for the name of a call. */
    List<ColumnReference> getPartialColumns();

    /** Returns the expressions whose values {@link #addValues} takes. */
    List<Expression> getInputs();

    /** Returns the method that a generated loop calls for each row, or null if there is none. */
    default @Nullable WordUpdate findWordUpdate(InputKind kind) {
        return null;
    }

    /** Adds whatever the word update has not added of a batch of values. */
    default void addValues(Vector[] inputs, int[] groups, int rowCount) {}

    /** Adds whatever the word update has not added of a batch of partials. */
    default void addPartials(Vector[] partials, int[] groups, int rowCount) {
        addValues(partials, groups, rowCount);
    }

    /**
     * Writes the state of each run of the plain {@code inputs} to {@code partials}, which are empty. Returns false if the
     * values must be added one by one.
     */
    default boolean tryReduceRuns(Vector[] inputs, Runs runs, Vector[] partials) {
        return false;
    }

    /** Writes the state of {@code groups} to {@code partials}, which are empty. */
    void writePartials(int[] groups, int rowCount, Vector[] partials);

    /** Removes the state that {@code groups} hold outside the {@link GroupStore}. */
    default void removeObjects(int[] groups, int groupCount) {}

    /** Returns the size of the state outside the {@link GroupStore}. */
    default long getRetainedBytes() {
        return 0;
    }
}
