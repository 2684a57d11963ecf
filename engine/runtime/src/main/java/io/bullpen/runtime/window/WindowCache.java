package io.bullpen.runtime.window;

import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.AggregateTable.Scope;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The groups of the latest of overlapping windows, to which the next one adds single panes. For HOP it holds only the value sets, from
 * which a pane can be removed again. It is on the heap, and a range for which it has no room merges each window from segments instead.
 */
final class WindowCache {
    /** After {@link #reduceLimit}, each window raises the limit by this fraction. */
    private static final int GROWTH_DIVISOR = 256;

    /** The ranges in the cache keep growing until a window is full, so it leaves room for that. */
    private static final int REDUCTION_DIVISOR = 4;

    private static final long MIN_GROWTH_BYTES = 1 << 16;

    private final StoredPanes stored;
    private final SegmentLogs logs;
    private final AggregateTable aggregates;
    private final boolean sliding;
    private long maxBytes = Long.MAX_VALUE / 2;

    /** Panes leave the windows one by one if they are {@code sliding}, and otherwise all at once. */
    WindowCache(StoredPanes stored, boolean sliding) {
        this.stored = stored;
        this.sliding = sliding;
        logs = stored.getCacheLogs();
        aggregates = logs.getAggregates();
    }

    /** Returns true if the cache holds the groups of {@code range}, or has room for them. */
    boolean canHoldRange(KeyRange range) {
        return range.cachedGroups != null || logs.getRetainedBytes() < maxBytes;
    }

    /** Adds the panes of {@code range} before {@code endIndex} that the cache lacks, and returns the groups. */
    Pane addPanesBefore(KeyRange range, long endIndex) {
        Pane cached = range.cachedGroups == null ? logs.loadPane(range, List.of(), Scope.ALL) : range.cachedGroups;
        range.cachedGroups = cached;
        List<Segment> added = range.selectPanes(range.cachedEndIndex, endIndex);
        if (sliding) {
            logs.addMultiplicities(range, added, cached, 1);
        } else {
            logs.addSegments(range, added, Scope.ALL, cached, _ -> {});
        }
        range.cachedEndIndex = endIndex;
        return cached;
    }

    /** Returns the groups of a sliding window that ends at {@code endIndex}, with their sets and the other state of {@code parts}. */
    Pane combineWithSets(KeyRange range, long endIndex, List<Segment> parts) {
        Pane window = addPanesBefore(range, endIndex);
        window.listBatches().forEach(batch -> aggregates.resetScalars(batch.getGroups(), batch.size()));
        var keyOffsets = new BitSet();
        logs.addSegments(
                range,
                parts,
                Scope.SCALARS,
                window,
                keyIds -> Arrays.stream(keyIds).forEach(keyId -> keyOffsets.set(keyId - range.firstKeyId)));
        if (keyOffsets.cardinality() < window.size()) {
            window.retainKeys(keyId -> keyOffsets.get(keyId - range.firstKeyId));
        }
        return window;
    }

    /** Precedes the removal of the panes before {@code endIndex} from {@code range}. */
    void removePanesBefore(KeyRange range, long endIndex) {
        if (sliding && range.cachedGroups != null) {
            List<Segment> removed = range.selectPanes(Long.MIN_VALUE, Math.min(endIndex, range.cachedEndIndex));
            logs.addMultiplicities(range, removed, range.cachedGroups, -1);
        } else {
            stored.discardCachedGroups(range);
        }
    }

    /** Discards all groups, and lets the cache grow to a part of its size again. */
    void reduceLimit() {
        if (stored.getRanges().stream().anyMatch(range -> range.cachedGroups != null)) {
            maxBytes = logs.getRetainedBytes() / REDUCTION_DIVISOR;
            stored.getRanges().forEach(stored::discardCachedGroups);
        }
        logs.releaseMemory();
    }

    void raiseLimit() {
        maxBytes = Math.min(maxBytes + maxBytes / GROWTH_DIVISOR + MIN_GROWTH_BYTES, Long.MAX_VALUE / 2);
    }
}
