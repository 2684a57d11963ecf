package io.bullpen.runtime.window;

import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.state.KeyTable;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The key IDs of a whole batch, which are looked up once for the panes behind all of its filters. */
final class BatchKeys {
    /** A pane that selects fewer rows than one in this many evaluates its arguments for those rows alone. */
    private static final int MAX_ROWS_PER_SELECTED_ROW = 32;

    private final BatchScope scope;
    private final BoundColumns columns;
    private final Supplier<int[]> idBuffer;
    private final Supplier<IdRuns> runs;
    private final Supplier<Lookup> currentLookup;
    private Lookup latestLookup = new Lookup(false);

    /** The use of one batch. */
    private static final class Lookup {
        private final boolean previousBatchDense;
        private boolean dense;
        private long requestedRowCount;
        private @Nullable KeyTable table;

        Lookup(boolean previousBatchDense) {
            this.previousBatchDense = previousBatchDense;
        }
    }

    private BatchKeys(BatchScope scope, List<Expression> keys) {
        this.scope = scope;
        columns = new BoundColumns(keys, scope);
        idBuffer = scope.getBorrower().bindIndexArray();
        Supplier<IdRuns> runBuffer = scope.getBorrower().bindBuffer(IdRuns.class, IdRuns::new);
        runs = scope.cachePerBatch(() -> {
            runBuffer.get().findRuns(idBuffer.get(), scope.getRowCount());
            return runBuffer.get();
        });
        currentLookup = scope.cachePerBatch(() -> {
            latestLookup = new Lookup(latestLookup.dense);
            return latestLookup;
        });
    }

    static BatchKeys shareIn(BatchScope scope, List<Expression> keys) {
        return scope.share(List.of(BatchKeys.class, keys), () -> new BatchKeys(scope, keys));
    }

    /**
     * Notes that a pane needs {@code rowCount} rows, and returns true if it should read the whole batch. That requires
     * that all panes together need half as many rows as the batch has, or did so in the previous batch.
     */
    boolean requestRows(int rowCount) {
        Lookup lookup = currentLookup.get();
        lookup.requestedRowCount += rowCount;
        lookup.dense = 2 * lookup.requestedRowCount >= scope.getRowCount();
        return (lookup.dense || lookup.previousBatchDense)
                && rowCount * MAX_ROWS_PER_SELECTED_ROW >= scope.getRowCount();
    }

    /** Returns the ID of each row's key in {@code table}. */
    int[] readKeyIds(KeyTable table) {
        Lookup lookup = currentLookup.get();
        if (!table.equals(lookup.table)) {
            table.internKeys(columns.readVectors(), scope.getRowCount(), idBuffer.get());
            lookup.table = table;
        }
        return idBuffer.get();
    }

    /** Returns the runs of {@link #readKeyIds}, which must have been called in this batch. */
    IdRuns readRuns() {
        return runs.get();
    }
}
