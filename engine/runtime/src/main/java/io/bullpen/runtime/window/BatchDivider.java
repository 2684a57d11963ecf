package io.bullpen.runtime.window;

import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.RowMask;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.function.Supplier;

/** Divides a batch at a time, once for all panes that end then. */
final class BatchDivider {
    private final BatchScope scope;
    private final ColumnReader timeColumn;
    private final Supplier<Long2ObjectMap<Division>> divisionsByTime;

    /** The rows before a time and the others, as masks. Their bits beyond the batch are unspecified. */
    record Division(long[] earlierRows, long[] laterRows) {}

    private BatchDivider(BatchScope scope) {
        this.scope = scope;
        timeColumn = scope.bind(PhysicalOperator.TIME);
        divisionsByTime = scope.cachePerBatch(Long2ObjectArrayMap::new);
    }

    static BatchDivider shareIn(BatchScope scope) {
        return scope.share(BatchDivider.class, () -> new BatchDivider(scope));
    }

    /** Requires that no row's distance from {@code timeNanos} exceeds a long. */
    Division divideAt(long timeNanos) {
        return divisionsByTime.get().computeIfAbsent(timeNanos, this::computeDivision);
    }

    private Division computeDivision(long timeNanos) {
        long[] times = timeColumn.read().getWords();
        long[] earlierRows = new long[RowMask.countWords(scope.getRowCount())];
        long[] laterRows = new long[earlierRows.length];
        for (int index = 0; index < earlierRows.length; index++) {
            int end = Math.min((index + 1) * Long.SIZE, scope.getRowCount());
            long bits = 0;
            for (int row = index * Long.SIZE; row < end; row++) {
                bits |= ((times[row] - timeNanos) >>> 63) << row;
            }
            earlierRows[index] = bits;
            laterRows[index] = ~bits;
        }
        return new Division(earlierRows, laterRows);
    }
}
