package io.bullpen.runtime.over.function;

import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.ForwardingColumn;
import io.bullpen.runtime.over.block.FrameRows;
import org.jspecify.annotations.Nullable;

/** The results of one call for some rows of each tile, which are computed when they are first read. There must be a row then. */
public abstract class FrameFunction extends ForwardingColumn {
    final FrameRows rows;
    private @Nullable ColumnReader results;

    FrameFunction(FrameRows rows) {
        this.rows = rows;
    }

    public final FrameRows getRows() {
        return rows;
    }

    /** Lets the function see the rows of the tile if no result was read. It precedes the return of their buffers. */
    public final void finishTile() {
        if (results == null && rows.readSelection().getRowCount() > 0) {
            skipResults();
        }
        results = null;
    }

    /** Returns the heap that {@link #clearCache} frees. */
    public long getCacheBytes() {
        return 0;
    }

    public void clearCache() {}

    @Override
    protected final ColumnReader getDelegate() {
        if (results == null) {
            results = computeResults();
        }
        return results;
    }

    abstract ColumnReader computeResults();

    /** Updates the state of the keys of the tile, whose results are not needed. */
    abstract void skipResults();
}
