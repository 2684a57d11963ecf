package io.bullpen.runtime.window;

import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.tile.TileRuns;
import java.util.List;
import java.util.function.Supplier;

/** The keys of a whole batch and their long runs, which are found once for the panes behind all of its filters. */
final class BatchKeys {
    /** A pane that selects fewer rows than one in this many evaluates its arguments for those rows alone. */
    private static final int MAX_ROWS_PER_SELECTED_ROW = 32;

    private final BatchScope scope;
    private final TileRuns runs;
    private final Supplier<LongRuns> longRuns;
    private final Supplier<Lookup> currentLookup;
    private Lookup latestLookup = new Lookup(false);

    /** The use of one batch. */
    private static final class Lookup {
        private final boolean previousBatchDense;
        private boolean dense;
        private long requestedRowCount;

        Lookup(boolean previousBatchDense) {
            this.previousBatchDense = previousBatchDense;
        }
    }

    private BatchKeys(BatchScope scope, List<Expression> keys) {
        this.scope = scope;
        runs = TileRuns.shareIn(scope, keys);
        Supplier<LongRuns> runBuffer = scope.getBorrower().bindBuffer(LongRuns.class, LongRuns::new);
        longRuns = scope.cachePerBatch(() -> {
            runBuffer.get().findRuns(runs);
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

    TileRuns getRuns() {
        return runs;
    }

    LongRuns readLongRuns() {
        return longRuns.get();
    }
}
