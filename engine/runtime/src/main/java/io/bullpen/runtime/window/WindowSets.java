package io.bullpen.runtime.window;

import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.AggregateTable.Scope;
import java.util.ArrayList;
import java.util.List;

/**
 * The value sets of the latest of overlapping windows, to which a slide adds and from which it removes single panes. They are a cache
 * on the heap. A range for which it has no room reads all panes of each window instead.
 */
final class WindowSets {
    /** After {@link #reduceLimit}, each window raises the limit by this fraction. */
    private static final int GROWTH_DIVISOR = 64;

    private static final long MIN_GROWTH_BYTES = 1 << 16;

    private final StoredPanes stored;
    private final SegmentLogs logs;
    private final AggregateTable aggregates;
    private final boolean sliding;
    private long maxBytes = Long.MAX_VALUE / 2;

    /** Panes leave the windows one by one if they are {@code sliding}, and otherwise all at once. */
    WindowSets(StoredPanes stored, boolean sliding) {
        this.stored = stored;
        this.sliding = sliding;
        logs = stored.getLogs();
        aggregates = logs.getAggregates();
    }

    /** Returns true if the cache holds the sets of {@code range}, or has room for them. */
    boolean canHoldRange(KeyRange range) {
        return range.valueSets != null || logs.getRetainedBytes() < maxBytes;
    }

    /** Returns the groups of a window that ends at {@code endIndex}, with their sets and the scalars of {@code window}. */
    List<GroupBatch> combineWithScalars(KeyRange range, long endIndex, Pane window) {
        Pane sets = range.valueSets == null ? logs.loadPane(range, List.of(), Scope.VALUE_SETS) : range.valueSets;
        range.valueSets = sets;
        if (sliding) {
            changeMultiplicities(range, sets, range.valueSetEndIndex, endIndex, 1);
        } else {
            logs.addSegments(range.selectPanes(range.valueSetEndIndex, endIndex), Scope.VALUE_SETS, sets);
        }
        range.valueSetEndIndex = endIndex;
        if (sets.size() > 2 * window.size()) {
            sets.retainKeysOf(window);
        }
        List<GroupBatch> batches = new ArrayList<>();
        for (GroupBatch scalars : window.listBatches()) {
            int[] groups = sets.getOrCreateGroups(scalars.getKeyIds(), logs.getKeyCount());
            aggregates.resetScalars(groups, groups.length);
            aggregates.mergeGroups(Scope.SCALARS, scalars.getGroups(), groups, groups.length);
            batches.add(new GroupBatch(scalars.getKeyIds(), groups));
        }
        return batches;
    }

    /** Precedes the removal of the panes before {@code endIndex} from {@code range}. */
    void removePanesBefore(KeyRange range, long endIndex) {
        if (sliding && range.valueSets != null) {
            changeMultiplicities(
                    range, range.valueSets, Long.MIN_VALUE, Math.min(endIndex, range.valueSetEndIndex), -1);
        } else if (endIndex >= range.valueSetEndIndex) {
            stored.discardValueSets(range);
        }
    }

    /** Discards all sets, and lets the cache grow to half of its size again. */
    void reduceLimit() {
        if (stored.getRanges().stream().anyMatch(range -> range.valueSets != null)) {
            maxBytes = logs.getRetainedBytes() / 2;
            stored.getRanges().forEach(stored::discardValueSets);
        }
    }

    void raiseLimit() {
        maxBytes = Math.min(maxBytes + maxBytes / GROWTH_DIVISOR + MIN_GROWTH_BYTES, Long.MAX_VALUE / 2);
    }

    private void changeMultiplicities(KeyRange range, Pane sets, long startIndex, long endIndex, int change) {
        for (List<Segment> segments : range.groupByPane(startIndex, endIndex)) {
            Pane pane = logs.loadPane(range, segments, Scope.VALUE_SETS);
            for (GroupBatch batch : pane.listBatches()) {
                int[] groups = sets.getOrCreateGroups(batch.getKeyIds(), logs.getKeyCount());
                aggregates.addMultiplicities(batch.getGroups(), groups, groups.length, change);
            }
            logs.releasePane(pane);
        }
    }
}
