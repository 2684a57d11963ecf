package io.bullpen.runtime;

import io.bullpen.data.Vector;
import java.util.List;

/** The most rows per batch in one graph. Every bound column has buffers with an element per row, so a wide plan needs short batches. */
public final class BatchLimit {
    private static final int MIN_ROW_COUNT = 64;

    /** The buffers of one scope are in use together. An OVER call, which has the most, needs about eight words per row. */
    private static final long ACTIVE_COLUMN_BYTES = 8 * Long.BYTES;

    /** The buffers may take this fraction of any share of the memory. */
    private static final int SMALL_SHARE_DIVISOR = 8;

    /** They may also take half of what exceeds this share. Their estimate is about 2.5 times the size that 300 dissimilar queries need. */
    private static final long SMALL_SHARE_BYTES = 64 << 20;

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

    /** Gives all {@code limits} of a graph the row count at which their buffers together fit a thread's {@code shareBytes}. */
    public static void finishGraph(List<BatchLimit> limits, long shareBytes) {
        long maxBytes = Math.max(shareBytes / SMALL_SHARE_DIVISOR, (shareBytes - SMALL_SHARE_BYTES) / 2);
        long rowBytes = limits.stream().mapToLong(BatchLimit::estimateRowBytes).sum();
        int rowCount = Math.clamp(maxBytes / Math.max(1, rowBytes), MIN_ROW_COUNT, Vector.BATCH_CAPACITY);
        limits.forEach(limit -> limit.maxRowCount = rowCount);
    }

    /** Most columns of the other scopes have returned their buffers to the pool, so each counts as one byte. */
    private long estimateRowBytes() {
        return ACTIVE_COLUMN_BYTES * maxScopeColumnCount + columnCount;
    }
}
