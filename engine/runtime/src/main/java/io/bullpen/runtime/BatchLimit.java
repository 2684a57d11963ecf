package io.bullpen.runtime;

import io.bullpen.data.Vector;

/** The most rows per batch in one graph. Every bound column has buffers with an element per row, so a wide plan needs short batches. */
public final class BatchLimit {
    private static final int MIN_ROW_COUNT = 64;

    /** The buffers of one scope are in use together. An OVER call, which has the most, needs about eight words per row. */
    private static final long ACTIVE_COLUMN_BYTES = 8 * Long.BYTES;

    private int maxRowCount = Vector.BATCH_CAPACITY;
    private int columnCount;
    private int maxScopeColumnCount;

    public int getMaxRowCount() {
        return maxRowCount;
    }

    /** Forgets the columns of the previous graph. */
    public void beginGraph() {
        columnCount = 0;
        maxScopeColumnCount = 0;
    }

    /** Counts a new column of a scope, which now has {@code scopeColumnCount}. */
    public void addColumn(int scopeColumnCount) {
        columnCount++;
        maxScopeColumnCount = Math.max(maxScopeColumnCount, scopeColumnCount);
    }

    /** Sets the limit at which the buffers of the counted columns take about {@code maxBytes}. */
    public void finishGraph(long maxBytes) {
        // Most columns of the other scopes have returned their buffers to the pool, so each counts as one byte.
        long rowBytes = ACTIVE_COLUMN_BYTES * maxScopeColumnCount + columnCount;
        maxRowCount = Math.clamp(maxBytes / Math.max(1, rowBytes), MIN_ROW_COUNT, Vector.BATCH_CAPACITY);
    }
}
