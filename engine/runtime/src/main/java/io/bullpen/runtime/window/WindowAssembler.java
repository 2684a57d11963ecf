package io.bullpen.runtime.window;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.AggregateTable.Scope;
import io.bullpen.runtime.window.aggregate.AggregateTable.SetUse;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Combines stored panes into windows, one {@link KeyRange} at a time, and discards the panes that no later window contains. Every merge
 * adds later panes to earlier ones, as ordered input requires.
 */
final class WindowAssembler {
    /** {@link BlockAggregates} need about this many merges for each group of a pane. */
    private static final int MAX_MERGED_OVERLAP = 6;

    /** Every window of a CUMULATE period reads all of its segments, so they are merged sooner than those of an open pane. */
    private static final int CUMULATE_RATIO = 2;

    private static final int CACHED_CUMULATE_RATIO = 4;

    /** Sorted arrays cost about 20 ns per value and HOP window, and a tree 1,300 ns per value. See journal/window-segments.md. */
    private static final int MAX_MERGED_SET_OVERLAP = 24;

    /** A CUMULATE window merges only one pane into its arrays. */
    private static final int MAX_MERGED_CUMULATE_OVERLAP = 512;

    /** CUMULATE windows that are further apart than this cost little to read, so fixed-size groups stay out of the heap. */
    private static final long MAX_CACHED_SLIDE_NANOS = 10_000_000_000L;

    private final StoredPanes stored;
    private final SegmentLogs logs;
    private final WindowGrid windows;
    private final boolean sliding;
    private final long panesPerWindow;
    private final long panesPerSlide;
    private final long originIndex;
    private final @Nullable BlockAggregates blocks;
    private final @Nullable WindowCache cache;

    WindowAssembler(Window window, StoredPanes stored) {
        this.stored = stored;
        logs = stored.getLogs();
        windows = new WindowGrid(window);
        sliding = window.kind() == Window.Kind.HOP;
        panesPerWindow = window.sizeNanos() / windows.getPanes().getPeriodNanos();
        panesPerSlide = sliding ? window.slideNanos() / windows.getPanes().getPeriodNanos() : 1;
        originIndex = windows.getPanes().getIndex(window.offsetNanos());
        blocks = sliding && panesPerWindow / panesPerSlide > MAX_MERGED_OVERLAP
                ? new BlockAggregates(logs, panesPerWindow, panesPerSlide)
                : null;
        cache = benefitsFromCache(window, logs.getAggregates()) ? new WindowCache(stored, sliding) : null;
    }

    /** Returns stored panes in {@code state}, with the tables in which windows of this kind are assembled best. */
    static StoredPanes createStoredPanes(
            OperatorState state, Window window, List<AggregateCall> calls, boolean ordered) {
        boolean hop = window.kind() == Window.Kind.HOP && window.sizeNanos() > window.slideNanos();
        SetUse cacheUse = hop || window.sizeNanos() / window.slideNanos() > MAX_MERGED_CUMULATE_OVERLAP
                ? SetUse.INCREMENTAL
                : SetUse.ROWS;
        return new StoredPanes(
                new SegmentLogs(state, new AggregateTable(calls, ordered, hop ? SetUse.MERGED : SetUse.ROWS)),
                new SegmentLogs(state, new AggregateTable(calls, ordered, cacheUse)));
    }

    private static boolean benefitsFromCache(Window window, AggregateTable aggregates) {
        if (window.sizeNanos() <= window.slideNanos()) {
            return false;
        }
        return window.kind() == Window.Kind.HOP
                ? aggregates.hasIncrementalSets()
                        || (aggregates.hasValueSets()
                                && window.sizeNanos() / window.slideNanos() > MAX_MERGED_SET_OVERLAP)
                : aggregates.hasObjects() || window.slideNanos() <= MAX_CACHED_SLIDE_NANOS;
    }

    StoredPanes getStored() {
        return stored;
    }

    /** Returns the first end of a window after {@code paneIndex}. */
    long findEndAfter(long paneIndex) {
        return paneIndex + 1 + Math.floorMod(originIndex + panesPerWindow - (paneIndex + 1), panesPerSlide);
    }

    long findStartIndex(long endIndex) {
        return windows.findStartIndex(endIndex);
    }

    /** Returns true if each pane is a whole window. */
    boolean hasSinglePanes() {
        return panesPerWindow == 1 && panesPerSlide == 1;
    }

    /** Starts to load the pages that {@link #emitRange} needs. */
    void prefetchRange(KeyRange range, long endIndex) {
        if (blocks == null) {
            logs.prefetchSegments(range.selectPanes(sliding ? Long.MIN_VALUE : range.cachedEndIndex, endIndex));
        } else {
            blocks.prefetchWindow(range, findStartIndex(endIndex));
        }
    }

    /** Emits the groups of {@code range} in the window that ends at {@code endIndex}. The range may then be split or removed. */
    void emitRange(KeyRange range, long endIndex, Consumer<Pane> consumer) {
        long startIndex = findStartIndex(endIndex);
        // A slide larger than the size leaves panes between the windows.
        discardPanesBefore(range, startIndex);
        List<Segment> panes = range.selectPanes(startIndex, endIndex);
        WindowCache usedCache = cache != null && cache.canHoldRange(range) ? cache : null;
        Scope scope = usedCache == null ? Scope.ALL : Scope.SCALARS;
        List<Segment> parts = blocks == null ? panes : blocks.coverWindow(range, scope, startIndex, endIndex);
        Pane window;
        if (usedCache == null) {
            window = logs.loadPane(range, parts, Scope.ALL);
        } else {
            window = sliding
                    ? usedCache.combineWithSets(range, endIndex, parts)
                    : usedCache.addPanesBefore(range, endIndex);
        }
        consumer.accept(window);
        List<Integer> splitKeyIds = StoredPanes.chooseSplitKeys(window);
        if (usedCache == null) {
            logs.releasePane(window);
        }
        if (sliding) {
            discardPanesBefore(range, Math.min(startIndex + panesPerSlide, endIndex));
        } else if (endIndex == windows.findLastEndIndex(startIndex)) {
            discardPanesBefore(range, endIndex);
        } else {
            stored.compactSegments(range, panes, usedCache == null ? CUMULATE_RATIO : CACHED_CUMULATE_RATIO);
        }
        stored.resizeRange(range, splitKeyIds);
    }

    /** Follows the last range of a window. */
    void finishWindow() {
        if (cache != null) {
            cache.raiseLimit();
        }
    }

    /** Frees the memory on the heap. */
    void clearCaches() {
        if (cache != null) {
            cache.reduceLimit();
        }
        logs.releaseMemory();
    }

    private void discardPanesBefore(KeyRange range, long paneIndex) {
        if (!range.panes.isEmpty() && range.panes.getFirst().startIndex() < paneIndex) {
            if (cache != null) {
                cache.removePanesBefore(range, paneIndex);
            }
            logs.discardSegments(range.selectPanes(Long.MIN_VALUE, paneIndex));
        }
    }
}
