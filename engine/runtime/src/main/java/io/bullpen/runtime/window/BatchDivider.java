package io.bullpen.runtime.window;

import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.function.Supplier;

/** Divides a batch at a time, once for all panes that end then. */
final class BatchDivider {
    private final BatchScope scope;
    private final ColumnReader timeColumn;
    private final Supplier<Long2ObjectMap<long[]>> laterRowsByTime;

    private BatchDivider(BatchScope scope) {
        this.scope = scope;
        timeColumn = scope.bind(PhysicalOperator.TIME);
        laterRowsByTime = scope.cachePerBatch(Long2ObjectArrayMap::new);
    }

    static BatchDivider shareIn(BatchScope scope) {
        return scope.share(BatchDivider.class, () -> new BatchDivider(scope));
    }

    /** Returns the mask of the rows at or after {@code timeNanos}, which exceeds the lowest long. */
    long[] selectRowsFrom(long timeNanos) {
        return laterRowsByTime.get().computeIfAbsent(timeNanos, this::computeMask);
    }

    private long[] computeMask(long timeNanos) {
        var rows = new RowMask();
        rows.selectAll(scope.getRowCount());
        MaskKernels.keepGreater(timeColumn.read().getWords(), timeNanos - 1, /* expected= */ true, rows);
        return rows.getWords();
    }
}
