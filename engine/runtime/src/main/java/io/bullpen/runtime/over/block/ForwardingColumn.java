package io.bullpen.runtime.over.block;

import io.bullpen.data.Vector;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import org.jspecify.annotations.Nullable;

/** A column whose reader can change between batches. */
public abstract class ForwardingColumn implements ColumnReader {
    protected abstract ColumnReader getDelegate();

    @Override
    public final Vector read() {
        return getDelegate().read();
    }

    @Override
    public final void gatherRows(int[] rows, int count, Vector target) {
        getDelegate().gatherRows(rows, count, target);
    }

    @Override
    public final boolean canSkipRows() {
        return true;
    }

    @Override
    public final @Nullable Estimates readEstimates() {
        return getDelegate().readEstimates();
    }
}
