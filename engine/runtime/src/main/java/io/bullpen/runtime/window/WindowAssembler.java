package io.bullpen.runtime.window;

import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.runtime.window.aggregate.AggregateTable.Scope;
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

    private final StoredPanes stored;
    private final SegmentLogs logs;
    private final WindowGrid windows;
    private final boolean sliding;
    private final long panesPerWindow;
    private final long panesPerSlide;
    private final long originIndex;
    private final @Nullable BlockAggregates blocks;
    private final @Nullable WindowSets sets;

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
        sets = logs.getAggregates().hasValueSets() && panesPerWindow > panesPerSlide
                ? new WindowSets(stored, sliding)
                : null;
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
            logs.prefetchSegments(range.selectPanes(Long.MIN_VALUE, endIndex));
        } else {
            blocks.prefetchWindow(range, findStartIndex(endIndex));
        }
    }

    /** Emits the groups of {@code range} in the window that ends at {@code endIndex}. The range may then be split or removed. */
    void emitRange(KeyRange range, long endIndex, Consumer<GroupBatch> consumer) {
        long startIndex = findStartIndex(endIndex);
        // A slide larger than the size leaves panes between the windows.
        discardPanesBefore(range, startIndex);
        List<Segment> panes = range.selectPanes(startIndex, endIndex);
        WindowSets cachedSets = sets != null && sets.canHoldRange(range) ? sets : null;
        Scope scope = cachedSets == null && logs.getAggregates().hasValueSets() ? Scope.ALL : Scope.SCALARS;
        Pane window = logs.loadPane(
                range,
                blocks != null && scope == Scope.SCALARS ? blocks.coverWindow(range, startIndex, endIndex) : panes,
                scope);
        (cachedSets == null ? window.listBatches() : cachedSets.combineWithScalars(range, endIndex, window))
                .forEach(consumer);
        if (sliding) {
            discardPanesBefore(range, Math.min(startIndex + panesPerSlide, endIndex));
        } else if (endIndex == windows.findLastEndIndex(startIndex)) {
            discardPanesBefore(range, endIndex);
        } else {
            stored.compactSegments(range, panes, CUMULATE_RATIO);
        }
        stored.resizeRange(range, window);
        logs.releasePane(window);
    }

    /** Follows the last range of a window. */
    void finishWindow() {
        if (sets != null) {
            sets.raiseLimit();
        }
    }

    /** Frees the memory on the heap. */
    void clearCaches() {
        if (sets != null) {
            sets.reduceLimit();
        }
        logs.releaseMemory();
    }

    private void discardPanesBefore(KeyRange range, long paneIndex) {
        if (!range.panes.isEmpty() && range.panes.getFirst().startIndex() < paneIndex) {
            if (sets != null) {
                sets.removePanesBefore(range, paneIndex);
            }
            logs.discardSegments(range.selectPanes(Long.MIN_VALUE, paneIndex));
        }
    }
}
